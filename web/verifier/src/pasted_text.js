// Splits pasted text, such as a mail, into the files that it holds and the text around them.

import { parseBase64, stripWhiteSpace } from "./encoding.js";
import { evidenceHeaders } from "./evidence.js";
import { parseLeaf } from "./leaf.js";
import { statementHeaders } from "./statement.js";
import { historyHeader, receiptHeader, recoveryHeader } from "./verifier.js";
import { joinWrappedLines, minWrappedLength } from "./wrapped_lines.js";

export const proofHeaders = [receiptHeader, ...evidenceHeaders, ...statementHeaders];
const fileHeaders = [historyHeader, ...proofHeaders];
// A URL, or the fingerprint of a key in hexadecimal or in the notation of OpenSSH.
const footerValuePattern = /\b(?:https?:\/\/|www\.)\S+|\b[0-9a-f]{32,128}\b|\bSHA256:[a-z0-9+/]{43}/gi;

const removeQuoting = (line) => stripWhiteSpace(line.replace(/^[>\s]+/, ""));
const isSignatureLine = (line) => line.startsWith("\u2014 ");
const removeFooterValues = (line) => line.replace(footerValuePattern, "");
const isProofLine = (line) => /^[a-z]+ [A-Za-z0-9+/=]{24}/.test(removeFooterValues(line));

// A damaged receipt counts as a link, so that the history before it is not accepted as complete.
function isHistoryLink([header, extraLine]) {
  if (header !== receiptHeader) return false;
  try {
    return parseLeaf(parseBase64("extra", extraLine.slice("extra ".length))).kind === "governance";
  } catch {
    return true;
  }
}

// Returns how many of `lines` belong to the file that they start with.
function countFileLines(lines) {
  if (!fileHeaders.includes(lines[0])) return lines.length;
  if (![receiptHeader, historyHeader].includes(lines[0])) {
    return Math.max(lines.findLastIndex(isProofLine), 0) + 1;
  }
  const linkIndex = lines.findLastIndex((line) => [receiptHeader, recoveryHeader].includes(line));
  if (lines[linkIndex] === recoveryHeader) return linkIndex + 2;
  const signatureIndex = lines.findIndex((line, index) => index > linkIndex && isSignatureLine(line));
  const endIndex = lines.findIndex((line, index) => index > signatureIndex && !isSignatureLine(line));
  return signatureIndex < 0 || endIndex < 0 ? lines.length : endIndex;
}

// A greeting has no encoded value, but a file that lost its header does.
const isProse = (lines) =>
  !lines.some(
    (line) =>
      [...fileHeaders, recoveryHeader].includes(line) || /[A-Za-z0-9+/]{40}/.test(removeFooterValues(line)),
  );

export const hasFileHeader = (text) =>
  [...fileHeaders, recoveryHeader].some((header) => text.includes(header));

// True if `text` has a file, and what a mail program does to one: other text, trailing spaces or wrapped lines.
export function isAlteredByMail(text) {
  const lines = stripWhiteSpace(text).split(/\r*\n/);
  if (!lines.some((line) => proofHeaders.includes(removeQuoting(line)))) return false;
  const isWrapped = lines.some(
    (line, index) => line.length >= minWrappedLength && /^[A-Za-z0-9+/=]{45}/.test(lines[index + 1] ?? ""),
  );
  return isWrapped || splitPastedText(text).join("") !== `${lines.join("\n")}\n`;
}

// Text outside a file is a part too, unless it is prose.
export function splitPastedText(text) {
  const lines = joinWrappedLines(text.split("\n").map(removeQuoting));
  if (!lines.some((line) => fileHeaders.includes(line))) return [text];
  const segments = [[]];
  for (const [index, line] of lines.entries()) {
    const isLink = segments.at(-1)[0] === historyHeader && isHistoryLink(lines.slice(index, index + 2));
    if (fileHeaders.includes(line) && !isLink) segments.push([]);
    segments.at(-1).push(line);
  }
  return segments
    .flatMap((segment) => {
      const lineCount = countFileLines(segment);
      return [segment.slice(0, lineCount), segment.slice(lineCount)];
    })
    .filter((part) => !isProse(part))
    .map((part) => `${part.join("\n")}\n`);
}

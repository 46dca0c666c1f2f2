// An input is a file or a pasted text: { name, slot, text, bytes }, or { name, slot, error } if it is unusable.

import PostalMime from "postal-mime";

import { decodeText, encodeText, normalizeTextFile } from "./encoding.js";
import { parseGenesis } from "./genesis.js";
import { hasFileHeader, proofHeaders, splitPastedText } from "./pasted_text.js";
import { getHeaderLine } from "./proof_file.js";
import { historyHeader, recoveryHeader } from "./verifier.js";

const maxInputBytes = 64 << 20;
const maxMailDepth = 8;
// The types of logos, letters, business cards and mail signatures.
const unrelatedTypePattern =
  /^image\/|^text\/(x-)?(vcard|calendar)$|^application\/(pdf|(x-)?(pkcs7|pgp)-signature)$/;
const documentNamePattern = /\.(pdf|eml|html?|xml|csv|docx?|xlsx?)$/i;
const archiveNamePattern = /\.(zip|7z|rar|tar|t?gz|bz2|xz|zst)$/i;
// A mail that labels UTF-8 as ASCII is decoded as Windows-1252, which changes the dash of each signature line.
const misdecodedDash = "\u00e2\u20ac\u201d";
const pastedTextName = "Pasted text";

// The second half of a receipt is a valid checkpoint, so only its name tells the two apart.
const isReceiptName = (name) => name.startsWith(pastedTextName) || /\.(receipt|tlog-proof)\b/i.test(name);

const isHistoryName = (name) => /history/i.test(name);

// Without zero bytes, UTF-16 has these lines too. Evidence and statements encode their links.
const hasHistoryLine = (text) =>
  [historyHeader, recoveryHeader].some((header) => text.replaceAll("\0", "").includes(header));

// An input of no known format counts as a receipt, so that a damaged receipt gets a verdict too. Unless its name
// tells, it `mayBeHistory`, which could revoke other inputs.
function classifyUnknownInput(name, text = "") {
  // A mail's name is its subject. Only the name of an attachment in malformed MIME describes a part.
  if (/\.eml, part \d+$/i.test(name))
    return { slot: "receipt", mayBeHistory: /name[*\d]*=.*history/i.test(text) };
  if (isReceiptName(name)) return { slot: "receipt" };
  return isHistoryName(name) ? { slot: "history" } : { slot: "receipt", mayBeHistory: true };
}

async function classifyInput(name, text, bytes) {
  const header = getHeaderLine(text);
  if (hasHistoryLine(text)) return { slot: "history" };
  if (proofHeaders.includes(header)) return { slot: "receipt" };
  if (name === "history.txt") return { slot: "history" };
  if (/^\S+\n\d+\n\S{44}\nterm /.test(normalizeTextFile(text))) {
    if (!isReceiptName(name)) return { slot: "checkpoint" };
    throw new Error(
      "it proves no payment: it is only a checkpoint, or the second half of a receipt. " +
        "To use a checkpoint of your own, add it as a file named *.checkpoint",
    );
  }
  if (!name.toLowerCase().endsWith(".toml") && !text.includes("[[replicas]]")) {
    return { ...classifyUnknownInput(name, text), isUnknown: true };
  }
  try {
    await parseGenesis(bytes);
    return { slot: "genesis" };
  } catch ({ message }) {
    const error = new Error(`${message}; it is neither a receipt nor a valid genesis file`);
    return { slot: "receipt", error, isInvalidGenesis: true };
  }
}

async function readInput(file) {
  const { name } = file;
  try {
    if (file.size > maxInputBytes) throw new Error(`it exceeds ${maxInputBytes} bytes; use the command line`);
    const bytes = new Uint8Array(await file.arrayBuffer());
    const text = decodeText(bytes);
    return { name, text, bytes, ...(await classifyInput(name, text, bytes)) };
  } catch (error) {
    return { name, ...classifyUnknownInput(name), error };
  }
}

// A reply can quote the file that it holds.
const splitIntoFiles = (name, text) =>
  [...new Set(splitPastedText(text))].map(
    (part, index, parts) =>
      new File([encodeText(part)], parts.length > 1 ? `${name}, part ${index + 1}` : name),
  );

// An attachment of no known format is an input only if it can be or hold a damaged proof or history.
function isUnrelatedAttachment({ name, text }, mimeType) {
  if (unrelatedTypePattern.test(mimeType)) return true;
  if (hasFileHeader(text) || archiveNamePattern.test(name)) return false;
  return documentNamePattern.test(name) || !(isHistoryName(name) || isReceiptName(name));
}

async function readAttachment(mailName, { filename, mimeType, content }, depth) {
  const name = filename || (mimeType === "message/rfc822" ? "attachment.eml" : "attachment");
  const inputs = await readInputs(new File([content], name), depth);
  return inputs
    .filter((input) => !(input.isUnknown && input.name === name && isUnrelatedAttachment(input, mimeType)))
    .map((input) => ({ ...input, name: `${mailName}, ${input.name}` }));
}

// The sender of a proof must not choose what it is verified against.
function refuseTrustedInput(input) {
  if (input.slot !== "genesis" && input.slot !== "checkpoint") return input;
  const error = new Error(
    `a ${input.slot} file in a mail is not used; add the one that you obtained yourself`,
  );
  return { name: input.name, slot: "receipt", error };
}

async function readMail({ name, bytes }, depth) {
  const { text, html, attachments } = await PostalMime.parse(bytes);
  const body = (text ?? html ?? "").replaceAll(misdecodedDash, "\u2014");
  const inputs = await Promise.all([
    ...(hasFileHeader(body) ? splitIntoFiles(name, body).map(readInput) : []),
    ...attachments.map((attachment) => readAttachment(name, attachment, depth + 1)),
  ]);
  return inputs.flat().map(refuseTrustedInput);
}

// Returns the input of `file`, or those of the files in a saved mail. `depth` counts the enclosing mails.
export async function readInputs(file, depth = 0) {
  const input = await readInput(file);
  if (!/\.eml$/i.test(file.name) || !input.bytes || depth >= maxMailDepth) return [input];
  try {
    const inputs = await readMail(input, depth);
    return inputs.length > 0 ? inputs : [refuseTrustedInput(input)];
  } catch (error) {
    return [{ name: file.name, slot: "receipt", mayBeHistory: true, error }];
  }
}

// Returns the files of a drop or a paste, or else its text as files.
export function listTransferredFiles(dataTransfer) {
  const text = dataTransfer.getData("text/plain");
  if (dataTransfer.files.length > 0 || text === "") return [...dataTransfer.files];
  return splitIntoFiles(pastedTextName, text);
}

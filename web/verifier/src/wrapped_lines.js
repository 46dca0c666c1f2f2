// Joins the lines that a mail program has wrapped. A wrong join can only make a file fail verification.

import { recoveryHeader } from "./verifier.js";

export const minWrappedLength = 60;
const maxWrappedLength = 132;
// The name of a line in a receipt, evidence file or statement, and the start of its base64 value.
const valueLinePattern =
  /^(extra|receipt|authorization|consistency|link|shortcut|opening|closing|balance|checkpoint|entries|\u2014 \S+)(?: ([A-Za-z0-9+/=]+))?$/;

const isBase64Line = (line = "") => /^[A-Za-z0-9+/=]+$/.test(line) && !/^lemark\/[a-z]+\/v\d+$/.test(line);
const mayBeWrapped = (line) => line.length >= minWrappedLength && line.length <= maxWrappedLength;

// Returns the index after the last line of the base64 value that starts with `firstPart` in `lines[startIndex]`.
function findValueEnd(lines, startIndex, firstPart) {
  let endIndex = startIndex + 1;
  let valueLength = firstPart.length;
  const isPadded = () => valueLength % 4 === 0 && lines[endIndex - 1].endsWith("=");
  while (mayBeWrapped(lines[endIndex - 1]) && !isPadded() && isBase64Line(lines[endIndex])) {
    // Only the last line of a value is shorter than its predecessor.
    const isLast = lines[endIndex].length < lines[endIndex - 1].length;
    if (isLast && (valueLength + lines[endIndex].length) % 4 !== 0) break;
    valueLength += lines[endIndex++].length;
    if (isLast) break;
  }
  return endIndex;
}

function findLinkEnd(lines, startIndex) {
  let endIndex = startIndex + 1;
  const isLinkPart = (line = "") => /^[\w%&=?#/+.~-]+$/.test(line) && !line.startsWith("lemark/");
  while (mayBeWrapped(lines[endIndex - 1]) && isLinkPart(lines[endIndex])) endIndex++;
  return endIndex;
}

// `lines` have neither quoting nor surrounding white space.
export function joinWrappedLines(lines) {
  const joinedLines = [];
  for (let index = 0, endIndex; index < lines.length; index = endIndex) {
    const [, name, value] = valueLinePattern.exec(lines[index]) ?? [];
    let prefix = "";
    if (value) {
      endIndex = findValueEnd(lines, index, value);
    } else if (name && isBase64Line(lines[index + 1]) && lines[index + 1].length >= minWrappedLength) {
      prefix = `${name} `;
      index++;
      endIndex = findValueEnd(lines, index, lines[index]);
    } else if (lines[index - 1] === recoveryHeader) {
      endIndex = findValueEnd(lines, index, lines[index]);
    } else {
      endIndex =
        mayBeWrapped(lines[index]) && /https?:\/\/\S+$/.test(lines[index])
          ? findLinkEnd(lines, index)
          : index + 1;
    }
    joinedLines.push(prefix + lines.slice(index, endIndex).join(""));
  }
  return joinedLines;
}

// An input is a file or a pasted text: { name, slot, text, bytes }, or { name, slot, error } if it is unreadable.

import { decodeText, encodeText, normalizeTextFile } from "./encoding.js";
import { evidenceHeaders } from "./evidence.js";
import { getHeaderLine } from "./proof_file.js";
import { statementHeaders } from "./statement.js";
import { historyHeader, receiptHeader } from "./verifier.js";

const maxInputBytes = 64 << 20;
const proofHeaders = [receiptHeader, ...evidenceHeaders, ...statementHeaders];

// An input of no known format counts as a receipt, so that a damaged receipt gets a verdict too.
function selectSlot(name, text) {
  const header = getHeaderLine(text);
  if (header === historyHeader) return "history";
  if (proofHeaders.includes(header)) return "receipt";
  if (name === "history.txt") return "history";
  if (/^\S+\n\d+\n\S{44}\nterm /.test(normalizeTextFile(text))) return "checkpoint";
  return name.toLowerCase().endsWith(".toml") || text.includes("[[replicas]]") ? "genesis" : "receipt";
}

export async function readInput(file) {
  const { name } = file;
  try {
    if (file.size > maxInputBytes) throw new Error(`it exceeds ${maxInputBytes} bytes; use the command line`);
    const bytes = new Uint8Array(await file.arrayBuffer());
    const text = decodeText(bytes);
    return { name, slot: selectSlot(name, text), text, bytes };
  } catch (error) {
    return { name, slot: selectSlot(name, ""), error };
  }
}

// The clipboard can hold several receipts, which become one file each.
function splitPastedText(text) {
  if (getHeaderLine(text) === historyHeader) return [text];
  const parts = [""];
  for (const line of text.split("\n")) {
    if (proofHeaders.includes(getHeaderLine(line))) parts.push("");
    parts[parts.length - 1] += `${line}\n`;
  }
  return parts.filter((part) => parts.length === 1 || getHeaderLine(part) !== "");
}

// Returns the files of a drop or a paste, or else its text as files.
export function listTransferredFiles(dataTransfer) {
  const text = dataTransfer.getData("text/plain");
  if (dataTransfer.files.length > 0 || text === "") return [...dataTransfer.files];
  return splitPastedText(text).map(
    (part, index, parts) =>
      new File([encodeText(part)], parts.length > 1 ? `Pasted text, part ${index + 1}` : "Pasted text"),
  );
}

// Sorts the user's files into slots by their content, and verifies them after each change.

import { parseGenesis } from "./genesis.js";
import { computeSha256 } from "./crypto.js";
import { LineReader, decodeText, normalizeTextFile, toHex } from "./encoding.js";
import { evidenceHeader, verifyEvidence } from "./evidence.js";
import { createElement, createErrorReport, createReceiptReport } from "./report.js";
import { Verifier, areCheckpointsEqual, historyHeader } from "./verifier.js";

const maxFileBytes = 64 << 20;
const maxPrefixLength = 400;
const resultPanel = document.getElementById("result");
const fileInput = document.getElementById("files");
// The keys are the IDs of the slot elements.
const filesBySlot = new Map();
let pendingUpdate = Promise.resolve();

class FileError extends Error {
  constructor(fileName, message) {
    super(message);
    this.fileName = fileName;
  }
}

// Any other file counts as a receipt, so that a damaged receipt replaces the previous verdict.
function selectSlot(name, text) {
  const prefix = normalizeTextFile(text.slice(0, maxPrefixLength));
  if (prefix.startsWith(`${historyHeader}\n`)) return "history";
  if (/^\S+\n\d+\n\S{44}\nterm /.test(prefix)) return "checkpoint";
  return name.toLowerCase().endsWith(".toml") || text.includes("[[replicas]]") ? "genesis" : "receipt";
}

async function loadFile(file) {
  if (file.size > maxFileBytes) throw new FileError(file.name, `the file exceeds ${maxFileBytes} bytes`);
  const bytes = new Uint8Array(await file.arrayBuffer());
  const text = decodeText(bytes);
  const slot = selectSlot(file.name, text);
  filesBySlot.set(slot, { name: file.name, text, bytes });
  const slotElement = document.getElementById(slot);
  slotElement.classList.add("loaded");
  slotElement.querySelector("span").replaceChildren(file.name);
  if (slot === "genesis")
    slotElement.querySelector("code").replaceChildren(`SHA-256 ${toHex(await computeSha256(bytes))}`);
}

// Returns null if the slot is empty.
async function processSlot(slot, processText) {
  const file = filesBySlot.get(slot);
  try {
    return file ? await processText(file.text, file.bytes) : null;
  } catch (error) {
    const isUnsupported = error.name === "NotSupportedError";
    throw new FileError(
      file.name,
      isUnsupported ? "this browser lacks Ed25519; use a current version" : error.message,
    );
  }
}

function verifyProof(verifier, text) {
  if (text.startsWith("lemark/statement/"))
    throw new Error("this is a statement; use `lemark statement verify`");
  return text.startsWith(evidenceHeader) ? verifyEvidence(verifier, text) : verifier.verifyReceipt(text);
}

async function createReport() {
  const genesis = await processSlot("genesis", (_, bytes) => parseGenesis(bytes));
  if (!genesis) return [createElement("p", "hint", "Now add the ledger's genesis.toml.")];
  const verifier = new Verifier(genesis);
  await processSlot("history", (text) => verifier.addHistory(text));
  const proof = await processSlot("receipt", (text) => verifyProof(verifier, normalizeTextFile(text)));
  if (!proof) return [createElement("p", "hint", "Now add a receipt or an evidence file.")];
  const isCheckpointMatched = await processSlot("checkpoint", async (text) => {
    const { checkpoint } = await verifier.readCertificate(new LineReader(normalizeTextFile(text)));
    if (!proof.linkedCheckpoint || !areCheckpointsEqual(checkpoint, proof.linkedCheckpoint)) {
      throw new Error("there is no consistency proof to it; ask for `lemark evidence export --checkpoint`");
    }
    return true;
  });
  return createReceiptReport(proof, isCheckpointMatched);
}

async function updateResult(files) {
  resultPanel.replaceChildren();
  try {
    if (!crypto.subtle) throw new Error("browsers allow cryptography only in a local file or over HTTPS");
    for (const file of files) await loadFile(file);
    resultPanel.replaceChildren(...(await createReport()));
  } catch (error) {
    resultPanel.replaceChildren(...createErrorReport(error.fileName ?? "Error", error.message));
  }
}

// Updates run one at a time, so that the verdict always belongs to the files that the slots show.
function addFiles(fileList) {
  const files = [...fileList];
  if (files.length > 0) pendingUpdate = pendingUpdate.then(() => updateResult(files));
}

fileInput.addEventListener("change", () => {
  addFiles(fileInput.files);
  fileInput.value = "";
});
document.addEventListener("dragover", (event) => event.preventDefault());
document.addEventListener("drop", (event) => {
  event.preventDefault();
  addFiles(event.dataTransfer.files);
});
document.getElementById("reset").addEventListener("click", () => location.reload());

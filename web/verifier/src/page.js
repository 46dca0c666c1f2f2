// Holds the user's inputs in slots, and verifies all of them again after each change.

import { computeSha256 } from "./crypto.js";
import { toHex } from "./encoding.js";
import { evidenceHeaders } from "./evidence.js";
import { listTransferredFiles, readInputs } from "./inputs.js";
import { getHeaderLine } from "./proof_file.js";
import { createElement } from "./report.js";
import { createVerdicts, listUnusableInputVerdicts, loadVerifier } from "./verdicts.js";

const resultPanel = document.getElementById("result");
const progressHint = document.getElementById("progress");
const fileInput = document.getElementById("files");
// The keys are the IDs of the slot elements.
const slots = Object.fromEntries(
  ["genesis", "receipt", "history", "checkpoint"].map((id) => [id, createSlot(id)]),
);
const recoveryInputs = new Set();
let pendingUpdate = Promise.resolve();
let pendingUpdateCount = 0;

function createSlot(id) {
  const element = document.getElementById(id);
  const slot = { element, emptyText: element.querySelector("span").textContent, inputs: [] };
  const removeButton = createElement("button", "", "Remove");
  removeButton.addEventListener("click", () => scheduleUpdate(() => (slot.inputs = [])));
  element.append(removeButton);
  return slot;
}

// `firstText` is that of the first genesis file since the slot was empty.
function storeGenesis(inputs) {
  const [first] = inputs;
  const firstText = slots.genesis.inputs[0]?.firstText;
  const error = new Error("these genesis files differ; add only one of them");
  slots.genesis.inputs = [
    inputs.every(({ text }) => text === first.text)
      ? { ...first, firstText: firstText ?? first.text }
      : { name: inputs.map(({ name }) => name).join(", "), error, firstText },
  ];
}

// Earlier files stay, because a later one may lack their recovery links.
function storeHistories(inputs) {
  const earlierInputs = slots.history.inputs.filter(
    (input) => !inputs.some(({ text }) => text === input.text),
  );
  slots.history.inputs = [...earlierInputs, ...inputs];
}

// An input that has had no verdict yet is never replaced, nor is one that may be a damaged history.
function removeReportedInputs(slot, isReplaced = () => true) {
  slot.inputs = slot.inputs.filter((input) => !input.wasReported || input.mayBeHistory || !isReplaced(input));
}

async function storeFiles(files) {
  const inputs = [];
  for (const file of files) inputs.push(...(await readInputs(file)));
  const [geneses, proofs, histories, checkpoints] = Object.keys(slots).map((id) =>
    inputs.filter((input) => input.slot === id),
  );
  if (geneses.length > 0) {
    storeGenesis(geneses);
    removeReportedInputs(slots.receipt, (input) => input.isInvalidGenesis);
  }
  if (histories.length > 0) storeHistories(histories);
  if (checkpoints.length > 0) {
    removeReportedInputs(slots.checkpoint);
    // It may be part of a receipt, so only evidence, whose verdict depends on the checkpoint, stays.
    removeReportedInputs(slots.receipt, ({ text = "" }) => !evidenceHeaders.includes(getHeaderLine(text)));
  }
  if (proofs.length > 0) removeReportedInputs(slots.receipt);
  slots.checkpoint.inputs.push(...checkpoints);
  slots.receipt.inputs.push(...proofs);
}

async function showSlots() {
  for (const { element, emptyText, inputs } of Object.values(slots)) {
    element.classList.toggle("loaded", inputs.length > 0);
    element.querySelector("span").textContent =
      inputs.length > 1 ? `${inputs.length} inputs` : (inputs[0]?.name ?? emptyText);
  }
  const bytes = slots.genesis.inputs[0]?.bytes;
  slots.genesis.element.querySelector("code").textContent =
    bytes && crypto.subtle ? `SHA-256 ${toHex(await computeSha256(bytes))}` : "";
}

// The heading of a report without its reason, such as "rejected" or "settled, in a DRILL".
function getOutcome({ elements: [banner] }) {
  const [heading] = banner.querySelector("h2").textContent.split(":");
  return heading[0].toLowerCase() + heading.slice(1);
}

const needsAttention = ({ elements: [banner] }) => banner.matches(".rejected, .open");

function formatOutcomeCounts(proofs) {
  const counts = new Map();
  for (const outcome of proofs.filter(({ isRepetition }) => !isRepetition).map(getOutcome))
    counts.set(outcome, (counts.get(outcome) ?? 0) + 1);
  return [...counts].map(([outcome, count]) => `${count} ${outcome}`).join("; ");
}

// Failures come first, so that no valid input hides one. Checkpoints, which prove no payment, are next, and
// then rejections and open payments.
function listVerdictElements(verdicts) {
  const failures = verdicts.filter(({ isValid }) => !isValid);
  const checkpoints = verdicts.filter(({ isValid, isCheckpoint }) => isValid && isCheckpoint);
  const proofs = verdicts.filter(({ isValid, isCheckpoint }) => isValid && !isCheckpoint);
  proofs.sort((left, right) => needsAttention(right) - needsAttention(left));
  const articles = [...failures, ...checkpoints, ...proofs].map(({ elements }) =>
    createElement("article", "", ...elements),
  );
  if (verdicts.length < 2) return articles;
  const className = failures.length > 0 ? "invalid" : proofs.some(needsAttention) ? "rejected" : "";
  const summary =
    failures.length > 0
      ? `${failures.length} of ${verdicts.length} inputs failed verification.`
      : checkpoints.length > 0
        ? `${checkpoints.length} of ${verdicts.length} inputs can only serve as your checkpoint.`
        : `All ${verdicts.length} inputs are authentic.`;
  const repetitionCount = proofs.filter(({ isRepetition }) => isRepetition).length;
  const repetitions = repetitionCount > 0 ? ` Not counted, as repetitions: ${repetitionCount}.` : "";
  const counts = proofs.length > 0 ? ` Outcomes: ${formatOutcomeCounts(proofs)}.${repetitions}` : "";
  return [createElement("p", `summary ${className}`, summary + counts), ...articles];
}

// Returns the elements of the result panel, and the inputs on which they give a verdict.
async function createResult() {
  const [genesis] = slots.genesis.inputs;
  const [proofs, checkpoints] = [slots.receipt.inputs, slots.checkpoint.inputs];
  if (!genesis) {
    const reportedInputs = proofs.filter((input) => input.isInvalidGenesis);
    const hint = createElement("p", "hint", "Now add the ledger's genesis.toml.");
    const verdicts = await listUnusableInputVerdicts(reportedInputs);
    return { elements: [...listVerdictElements(verdicts), hint], reportedInputs };
  }
  const { verifier, verdict } = await loadVerifier(genesis, slots.history.inputs);
  const elements = listVerdictElements(
    verifier ? await createVerdicts(verifier, proofs, checkpoints, recoveryInputs) : [verdict],
  );
  if (verifier && proofs.length === 0)
    elements.push(createElement("p", "hint", "Now add a receipt, an evidence file or a statement."));
  if (!genesis.error && genesis.text !== genesis.firstText) {
    elements.unshift(
      createElement(
        "p",
        "summary rejected",
        `${genesis.name} has replaced a different genesis file. Every verdict now relies on it.`,
      ),
    );
  }
  return { elements, reportedInputs: verifier ? [...proofs, ...checkpoints] : [] };
}

// The old result disappears at once, and only the last of several overlapping updates shows one.
function scheduleUpdate(changeSlots) {
  resultPanel.replaceChildren();
  progressHint.hidden = false;
  pendingUpdateCount++;
  const computeResult = async () => {
    await changeSlots();
    await showSlots();
    return createResult();
  };
  pendingUpdate = pendingUpdate
    .then(computeResult)
    .catch((error) => ({
      elements: [createElement("p", "summary invalid", `Not verified: ${error.message}`)],
    }))
    .then(({ elements, reportedInputs = [] }) => {
      if (--pendingUpdateCount > 0) return;
      progressHint.hidden = true;
      for (const element of elements) resultPanel.append(element);
      for (const input of reportedInputs) input.wasReported = true;
    });
}

function addFiles(files) {
  if (files.length > 0) scheduleUpdate(() => storeFiles(files));
}

fileInput.addEventListener("change", () => {
  addFiles([...fileInput.files]);
  fileInput.value = "";
});
document.addEventListener("dragover", (event) => event.preventDefault());
document.addEventListener("drop", (event) => {
  event.preventDefault();
  addFiles(listTransferredFiles(event.dataTransfer));
});
document.addEventListener("paste", (event) => {
  const isOneLine = /^.+$/.test(event.clipboardData.getData("text/plain").trim());
  if (event.target.type !== "search" || !isOneLine) addFiles(listTransferredFiles(event.clipboardData));
});
document.getElementById("reset").addEventListener("click", () => location.reload());

// Holds the user's inputs in slots, and verifies all of them again after each change.

import { computeSha256 } from "./crypto.js";
import { toHex } from "./encoding.js";
import { listTransferredFiles, readInput } from "./inputs.js";
import { createElement } from "./report.js";
import { createVerdicts, loadVerifier } from "./verdicts.js";

const resultPanel = document.getElementById("result");
const progressHint = document.getElementById("progress");
const fileInput = document.getElementById("files");
// The keys are the IDs of the slot elements.
const slots = Object.fromEntries(
  ["genesis", "receipt", "history", "checkpoint"].map((id) => [id, createSlot(id)]),
);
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

// Returns the one input that a slot holds after `inputs` arrive together.
function selectSingleInput(inputs, previousInput) {
  const [first] = inputs;
  if (inputs.every(({ text }) => text === first.text)) {
    return { ...first, isReplacement: previousInput !== undefined && previousInput.text !== first.text };
  }
  const error = new Error(`these ${first.slot} files differ; add only one of them`);
  return { name: inputs.map(({ name }) => name).join(", "), error };
}

async function storeFiles(files) {
  const inputs = [];
  for (const file of files) inputs.push(await readInput(file));
  for (const [id, slot] of Object.entries(slots)) {
    const newInputs = inputs.filter((input) => input.slot === id);
    if (newInputs.length === 0) continue;
    // An input that has had no verdict yet is never replaced.
    slot.inputs = ["genesis", "history"].includes(id)
      ? [selectSingleInput(newInputs, slot.inputs[0])]
      : [...slot.inputs.filter((input) => !input.wasReported), ...newInputs];
  }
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

// Failures come first, so that no valid input hides one.
function listVerdictElements(verdicts) {
  const failureCount = verdicts.filter(({ isValid }) => !isValid).length;
  const summary =
    failureCount > 0
      ? createElement(
          "p",
          "summary invalid",
          `${failureCount} of ${verdicts.length} inputs failed verification.`,
        )
      : createElement(
          "p",
          "summary",
          `All ${verdicts.length} inputs are authentic. Each one's outcome follows.`,
        );
  const articles = verdicts
    .toSorted((left, right) => left.isValid - right.isValid)
    .map(({ elements }) => createElement("article", "", ...elements));
  return verdicts.length > 1 ? [summary, ...articles] : articles;
}

// Returns the elements of the result panel, and the inputs on which they give a verdict.
async function createResult() {
  const [genesis] = slots.genesis.inputs;
  if (!genesis) return { elements: [createElement("p", "hint", "Now add the ledger's genesis.toml.")] };
  const { verifier, verdict } = await loadVerifier(genesis, slots.history.inputs[0]);
  if (!verifier) return { elements: listVerdictElements([verdict]) };
  const [proofs, checkpoints] = [slots.receipt.inputs, slots.checkpoint.inputs];
  const elements = listVerdictElements(await createVerdicts(verifier, proofs, checkpoints));
  if (proofs.length === 0)
    elements.push(createElement("p", "hint", "Now add a receipt, an evidence file or a statement."));
  if (genesis.isReplacement) {
    elements.unshift(
      createElement(
        "p",
        "summary rejected",
        `${genesis.name} has replaced a different genesis file. Every verdict now relies on it.`,
      ),
    );
  }
  return { elements, reportedInputs: [...proofs, ...checkpoints] };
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

// Verifies each input separately. A verdict is { isValid, elements }, and has `isCheckpoint` if its input is one,
// and `isRepetition` if another verdict is about the same payment.

import { LineReader, areBytesEqual, normalizeTextFile, quoteText } from "./encoding.js";
import { evidenceHeaders, verifyEvidence } from "./evidence.js";
import { parseGenesis } from "./genesis.js";
import { isAlteredByMail } from "./pasted_text.js";
import { applyProvedRecoveries, getHeaderLine } from "./proof_file.js";
import { markRepetitions } from "./repetitions.js";
import { addReservation, createCheckpointReport, createErrorReport, createReceiptReport } from "./report.js";
import { statementHeaders, verifyStatement } from "./statement.js";
import { createStatementReport } from "./statement_report.js";
import { Verifier, areCheckpointsEqual, receiptHeader } from "./verifier.js";

async function createVerdict(input, verifyInput) {
  try {
    if (!crypto.subtle) throw new Error("browsers allow cryptography only in a local file or over HTTPS");
    if (input.error) throw input.error;
    return { isValid: true, inputName: input.name, ...(await verifyInput(input)) };
  } catch ({ name, message }) {
    const cause =
      name === "NotSupportedError" ? "this browser lacks Ed25519; use a current version" : message;
    const advice = isAlteredByMail(input.text ?? "")
      ? ". A mail program may have changed it; ask for the file as an attachment"
      : "";
    return { isValid: false, elements: createErrorReport(input.name, cause + advice) };
  }
}

// The checkpoints that the user obtained. One may name a configuration that only the links of a file reach.
class OwnCheckpoints {
  verdicts = [];

  constructor(inputs) {
    this.inputs = inputs;
  }

  // Returns the checkpoints that `verifier` accepts.
  async verifyAll(verifier) {
    const checkpoints = [];
    for (const [index, input] of this.inputs.entries()) {
      const verdict = await createVerdict(input, async ({ name, text }) => {
        const certificate = await verifier.readCertificate(new LineReader(normalizeTextFile(text)));
        checkpoints.push(certificate.checkpoint);
        return { elements: createCheckpointReport(name, certificate) };
      });
      if (!this.verdicts[index]?.isValid) this.verdicts[index] = { ...verdict, isCheckpoint: true };
    }
    return checkpoints;
  }
}

// Throws if two checkpoints of the same size differ. Returns how they relate, or null without `ownCheckpoints`.
function compareCheckpoints(checkpoints, ownCheckpoints) {
  if (ownCheckpoints.length === 0) return null;
  const pairs = ownCheckpoints.flatMap((own) =>
    checkpoints.filter(({ index }) => index === own.index).map(({ root }) => [root, own.root]),
  );
  if (!pairs.every((roots) => areBytesEqual(...roots))) {
    throw new Error(
      "it conflicts with your checkpoint: replicas signed two different ledgers of the same size",
    );
  }
  return pairs.length > 0
    ? "It matches"
    : "Not compared: only an evidence file can prove consistency with it";
}

// Returns the `elements` of the report, the ascending `entryIndexes` that it covers, and the `leaf`
// of a receipt or of evidence.
async function verifyProof(verifier, { name, text }, ownCheckpoints) {
  const createReport = (receipt, comparison) => ({
    elements: createReceiptReport(name, receipt, comparison),
    leaf: receipt.leaf,
    entryIndexes: [receipt.leaf.index],
  });
  const compareWithOwn = async (checkpoints) =>
    compareCheckpoints(checkpoints, await ownCheckpoints.verifyAll(verifier));
  const header = getHeaderLine(text);
  if (header === receiptHeader) {
    const receipt = await verifier.verifyReceipt(text);
    return createReport(receipt, await compareWithOwn([receipt.checkpoint]));
  }
  if (statementHeaders.includes(header)) {
    const statement = await verifyStatement(verifier, text);
    const comparison = await compareWithOwn(statement.checkpoints);
    return {
      elements: createStatementReport(name, verifier, statement, comparison),
      entryIndexes: [...statement.entries, statement.closing].map(({ leaf }) => leaf.index),
    };
  }
  if (!evidenceHeaders.includes(header)) {
    const cause = header === "" ? "it is empty" : `its first line is ${quoteText(header)}`;
    throw new Error(`this is not a receipt, evidence file or statement: ${cause}`);
  }
  const evidence = await verifyEvidence(verifier, text);
  if (ownCheckpoints.inputs.length === 0) return createReport(evidence, null);
  const { checkpoint, linkedCheckpoint } = evidence;
  const validCheckpoints = await ownCheckpoints.verifyAll(verifier);
  if (!linkedCheckpoint || !validCheckpoints.some((own) => areCheckpointsEqual(own, linkedCheckpoint))) {
    const names = ownCheckpoints.inputs.map((input) => input.name).join(", ");
    throw new Error(
      `it has no consistency proof to your checkpoint; remove ${names} from Checkpoint if that is not yours, ` +
        "or ask for `lemark evidence export --checkpoint`",
    );
  }
  return createReport(evidence, compareCheckpoints([checkpoint, linkedCheckpoint], validCheckpoints));
}

// Returns the verifier of the current one among the histories, or the verdict on a genesis or history input that
// is not valid. The damaged part of a history may be a recovery, so no other history replaces it.
export async function loadVerifier(genesisInput, historyInputs) {
  let genesis;
  let verdict = await createVerdict(genesisInput, async ({ bytes }) => {
    genesis = await parseGenesis(bytes);
  });
  if (!verdict.isValid) return { verdict };
  const candidates = [new Verifier(genesis)];
  for (const input of historyInputs) {
    const candidate = new Verifier(genesis);
    candidates.push(candidate);
    verdict = await createVerdict(input, ({ text }) =>
      candidate.addHistory(text).catch((error) => {
        error.message += "; remove this history, and add the current one";
        throw error;
      }),
    );
    if (!verdict.isValid) return { verdict };
  }
  const verifier = candidates.find((candidate) => candidates.every((other) => candidate.supersedes(other)));
  if (verifier && genesis.expectsDrill && !verifier.isDrill()) {
    const elements = createErrorReport(
      genesisInput.name,
      "it has drill = true, so add the history of that drill",
    );
    return { verdict: { isValid: false, elements } };
  }
  if (verifier) return { verifier };
  const names = historyInputs.map(({ name }) => name).join(", ");
  const cause =
    "these history files differ, and none continues the others; remove them and add the current one";
  return { verdict: { isValid: false, elements: createErrorReport(names, cause) } };
}

export const listUnusableInputVerdicts = (inputs) => Promise.all(inputs.map((input) => createVerdict(input)));

function addDrillReservation({ elements, entryIndexes }, lastProductionIndex) {
  if (entryIndexes.at(-1) <= lastProductionIndex) {
    const explanation =
      "This is part of the real ledger, from before the recovery drill. " +
      "Only production's files show whether a later disaster recovery has revoked it.";
    addReservation(elements, "in production before the DRILL", explanation);
  } else if (entryIndexes[0] <= lastProductionIndex) {
    const explanation =
      "Its transfers from before the recovery drill are real. The later ones moved no real money.";
    addReservation(elements, "partly in a DRILL", explanation);
  } else {
    addReservation(elements, "in a DRILL", "A recovery drill moves no real money.");
  }
}

function addRecoveryReservations(elements, verifier, known) {
  const numbers = verifier.listUnknownRecoveries(known).map(({ configuration }) => configuration.number);
  if (numbers.length === 0) return;
  addReservation(
    elements,
    "but your history lacks a recovery",
    `An input proves a disaster recovery to configuration ${numbers.join(" and ")}. ` +
      "Confirm it with the governors, and add the current history file.",
  );
}

function addUnknownFileReservation(elements, names) {
  if (names.length === 0) return;
  addReservation(
    elements,
    "unless an unreadable file revokes it",
    `A damaged history could revoke this. Remove the files to verify, and add them without ${names.join(", ")}.`,
  );
}

// A recovery that an input proves applies to all. Adds such an input to the set `recoveryInputs`, whose
// recoveries stay in force when other inputs replace it.
export async function createVerdicts(known, proofInputs, checkpointInputs, recoveryInputs) {
  let verifier = known;
  for (const input of new Set([...recoveryInputs, ...proofInputs])) {
    const later = await applyProvedRecoveries(verifier, input.text ?? "");
    if (later !== verifier) recoveryInputs.add(input);
    verifier = later;
  }
  const ownCheckpoints = new OwnCheckpoints(checkpointInputs);
  await ownCheckpoints.verifyAll(verifier);
  const unknownNames = proofInputs.filter(({ mayBeHistory }) => mayBeHistory).map(({ name }) => name);
  const verdicts = [];
  for (const input of proofInputs) {
    // With a copy, the other links of one file cannot change the verdict on another.
    const copy = verifier.copyHistory();
    const verdict = await createVerdict(input, () => verifyProof(copy, input, ownCheckpoints));
    if (verdict.isValid) {
      if (copy.isDrill()) addDrillReservation(verdict, copy.getLastProductionIndex());
      addRecoveryReservations(verdict.elements, copy, known);
      addUnknownFileReservation(verdict.elements, unknownNames);
    }
    verdicts.push(verdict);
  }
  markRepetitions(verdicts);
  return [...verdicts, ...ownCheckpoints.verdicts];
}

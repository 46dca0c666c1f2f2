// Finds the verdicts that are about one payment, so that the page counts it once.

import { toHex } from "./encoding.js";
import { queuedOutcome } from "./leaf.js";
import { createElement, duplicateOutcome } from "./report.js";

const getEntryKey = ({ term, index, kind, body }) => `${term}.${index} ${kind} ${body.outcome}`;
// A queued payment's opening event and its final leaf have the same fields.
const getPaymentKey = ({ body: { fields } }) =>
  JSON.stringify(
    Object.values(fields).map((value) => (value instanceof Uint8Array ? toHex(value) : `${value}`)),
  );

function markRepetition(verdict, heading, explanation) {
  const [banner] = verdict.elements;
  verdict.isRepetition = true;
  banner.classList.replace("settled", "neutral");
  banner.classList.replace("open", "neutral");
  banner.querySelector("h2").append(`, ${heading}`);
  banner.append(createElement("p", "", explanation));
}

// Sets `isRepetition` on each later verdict on one entry, and on an opening event whose final leaf has a verdict.
export function markRepetitions(verdicts) {
  const entryVerdicts = verdicts.filter(({ leaf }) => leaf);
  const finalVerdicts = new Map(
    entryVerdicts
      .filter(({ leaf }) => leaf.kind === "transfer" && leaf.body.outcome !== duplicateOutcome)
      .map((verdict) => [getPaymentKey(verdict.leaf), verdict]),
  );
  const firstVerdicts = new Map();
  for (const verdict of entryVerdicts) {
    const { leaf } = verdict;
    const first = firstVerdicts.get(getEntryKey(leaf));
    const final = leaf.body.outcome === queuedOutcome && finalVerdicts.get(getPaymentKey(leaf));
    if (final && final.leaf.index > leaf.index) {
      markRepetition(verdict, "but it has ended since", `${final.inputName} shows how this payment ended.`);
    } else if (first) {
      markRepetition(verdict, "counted once", `${first.inputName} proves the same entry.`);
    } else {
      firstVerdicts.set(getEntryKey(leaf), verdict);
    }
  }
}

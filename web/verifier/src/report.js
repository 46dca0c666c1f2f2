// Builds the result panel. Text enters the page only through Element.append, never as markup.

import { toHex } from "./encoding.js";
import { hasTransferBody, operations, queuedOutcome, rejectionReasons } from "./leaf.js";
import { appendVisibleBytes, appendVisibleText } from "./visible_text.js";

export const duplicateOutcome = 4;
const cancelledOutcome = 12;

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  if (className) element.className = className;
  for (const child of children) {
    if (typeof child === "string") appendVisibleText(element, child);
    else element.append(child);
  }
  return element;
}

export function formatAmount(configuration, amountMinor, currencyCode) {
  const digitCount = configuration.currencies.find(({ code }) => code === currencyCode)?.minorDigits;
  if (digitCount === undefined) return `${amountMinor} minor units of ${currencyCode}`;
  const digits = (amountMinor < 0n ? -amountMinor : amountMinor).toString().padStart(digitCount + 1, "0");
  // A narrow space groups the digits, since a comma is a decimal mark for many readers.
  const integerPart = digits.slice(0, digits.length - digitCount).replace(/\B(?=(\d{3})+$)/g, "\u202f");
  const fraction = digitCount > 0 ? `.${digits.slice(-digitCount)}` : "";
  return `${amountMinor < 0n ? "-" : ""}${integerPart}${fraction} ${currencyCode}`;
}

export function formatTime(microseconds) {
  return new Date(Number(microseconds / 1000n)).toISOString().replace("T", " ").replace("Z", " UTC");
}

export function formatAccount(configuration, account) {
  const bic = configuration.members.find(({ name }) => name === account.split("/")[0])?.bic;
  return bic ? `${account} (${bic})` : account;
}

// Omits the rows whose value is null.
export function createDetailList(rows) {
  const items = rows
    .filter(([, value]) => value !== null)
    .flatMap(([label, value]) => [createElement("dt", "", label), createElement("dd", "", value)]);
  return createElement("dl", "", ...items);
}

export function createBanner(className, verdict, summary) {
  return createElement(
    "div",
    `banner ${className}`,
    createElement("h2", "", verdict),
    createElement("p", "", summary),
  );
}

// Makes the banner of a report, which is the first of `elements`, state a condition of its verdict.
export function addReservation([banner], title, explanation) {
  banner.classList.replace("settled", "rejected");
  banner.querySelector("h2").append(`, ${title}`);
  banner.append(createElement("p", "", explanation));
}

function createTransferBanner(configuration, { fields, outcome, detail }) {
  const { debtorAccount, creditorAccount, currency } = fields;
  const { name: operation, isCommand, describeEntry } = operations[fields.operation];
  const formatMoney = (amountMinor) => formatAmount(configuration, amountMinor, currency);
  const payment = `A payment of ${formatMoney(fields.amountMinor)} from ${debtorAccount} to ${creditorAccount}`;
  if (outcome === cancelledOutcome) {
    const summary = `${payment} was withdrawn from the queue by ${fields.member}. This entry moved no money.`;
    return createBanner("rejected", `Rejected: ${rejectionReasons[outcome]}`, summary);
  }
  if (outcome === queuedOutcome) {
    const summary = `${payment} entered the queue. This entry moved no money. Only the payment's final receipt shows how it ended.`;
    return createBanner("open", "Open: queued, not settled", summary);
  }
  if (outcome !== 0) {
    const request =
      operation === "transfer"
        ? `pay ${formatMoney(fields.amountMinor)} from ${debtorAccount} to ${creditorAccount}`
        : `${operation} ${debtorAccount}`;
    const verdict = `Rejected: ${rejectionReasons[outcome]}`;
    return createBanner("rejected", verdict, `The ledger refused to ${request}. This entry moved no money.`);
  }
  const summary = describeEntry({ ...fields, detail }, formatMoney);
  if (isCommand) return createBanner("neutral", "Applied", summary);
  return createBanner("settled", operation === "transfer" ? "Settled" : "Recorded", summary);
}

function listTransferRows(configuration, { fields, outcome, detail }) {
  return [
    ["Reference", fields.reference],
    ["Submitted by", fields.member],
    ["Debtor", formatAccount(configuration, fields.debtorAccount)],
    ["Creditor", fields.creditorAccount ? formatAccount(configuration, fields.creditorAccount) : null],
    ["Original entry", outcome === duplicateOutcome ? `index ${detail}` : null],
    ["Created", formatTime(fields.createdAt)],
    ["Payload SHA-256", createElement("code", "", toHex(fields.payloadDigest))],
  ];
}

function createSignerList({ configuration, signers }) {
  const items = configuration.replicas.map((replica) => {
    const hasSigned = signers.has(replica);
    const state = `${hasSigned ? "\u2713 signed" : "not listed"}${replica.isVoter ? "" : " (learner)"}`;
    return createElement(
      "li",
      hasSigned ? "signed" : "",
      createElement("strong", "", `r${replica.id}`),
      createElement("span", "", replica.site),
      createElement("span", "", state),
    );
  });
  return createElement("ul", "signers", ...items);
}

function createEvidenceSection({ leaf, payload, payloadVerdict, linkedCheckpoint }, isCheckpointMatched) {
  const source = isCheckpointMatched ? "your checkpoint" : "a checkpoint that the evidence itself supplies";
  const payloadElement = createElement("pre");
  appendVisibleBytes(payloadElement, payload);
  return [
    createElement("h3", "", `Authorised: signed by the key of ${leaf.body.fields.member}`),
    createDetailList([
      ["Consistent with", linkedCheckpoint && `${source}, of ${linkedCheckpoint.index + 1n} entries`],
      ["Payload", payload.length > 0 ? payloadElement : "empty"],
      ...(payloadVerdict === "incomplete"
        ? [
            [
              "Not compared",
              "The payload's agents, since the file does not show which BICs apply. The history file may.",
            ],
          ]
        : []),
    ]),
  ];
}

// `comparison` says how the input relates to the user's checkpoint, or is null.
export function createCertificateSection(certificate, comparison) {
  const { checkpoint, configuration, signers } = certificate;
  const voters = configuration.replicas.filter((replica) => replica.isVoter);
  const signerCount = voters.filter((replica) => signers.has(replica)).length;
  return [
    createElement("h3", "", `Authentic: signed by ${signerCount} of ${voters.length} voting replicas`),
    createSignerList(certificate),
    createDetailList([
      ["Ledger", `${configuration.origin}, configuration ${configuration.number}`],
      ["Checkpoint", `${checkpoint.index + 1n} entries, term ${checkpoint.term}`],
      ["Root", createElement("code", "", toHex(checkpoint.root))],
      ["Your checkpoint", comparison],
    ]),
  ];
}

// `receipt` is a result of Verifier.verifyReceipt or of verifyEvidence.
export function createReceiptReport(inputName, receipt, comparison) {
  const { leaf, configuration } = receipt;
  const isTransfer = hasTransferBody(leaf.kind);
  return [
    isTransfer
      ? createTransferBanner(configuration, leaf.body)
      : createBanner("neutral", "Committed", `This is a ${leaf.kind} entry, not a transfer.`),
    createDetailList([
      ["Input", inputName],
      ...(isTransfer ? listTransferRows(configuration, leaf.body) : []),
      ["Ledger time", formatTime(leaf.ledgerTime)],
      ["Transaction ID", `${leaf.term}.${leaf.index}`],
    ]),
    ...(receipt.payload ? createEvidenceSection(receipt, comparison !== null) : []),
    ...createCertificateSection(receipt, comparison),
  ];
}

export function createCheckpointReport(inputName, { checkpoint }) {
  const summary = `${inputName} is an authentic checkpoint of ${checkpoint.index + 1n} entries. It proves no payment.`;
  return [createElement("p", "banner neutral", summary)];
}

export function createErrorReport(inputName, message) {
  return [createBanner("invalid", "Not verified", `${inputName}: ${message}`)];
}

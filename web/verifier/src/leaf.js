// The entries of the ledger.

import { ByteReader, bytes, defineRecord, digest, i64, quoteText, string, u8, u64 } from "./encoding.js";

const leafTag = "lemark/leaf/v1";
const maxTime = BigInt(Date.UTC(10000, 0)) * 1000n - 1n;
const kindNames = [
  "genesis",
  "transfer",
  "checkpoint",
  "term start",
  "nonce",
  "snapshot",
  "governance",
  "configuration",
  "key import",
  "event",
];
// Indexed by the operation. `describeEntry` states what a settled entry did, from its fields and `detail`.
// An operation moves money exactly if it has `paymentVerb`.
export const operations = [
  undefined,
  {
    name: "transfer",
    paymentVerb: "pay",
    describeEntry: ({ debtorAccount, creditorAccount, amountMinor }, formatMoney) =>
      `${debtorAccount} paid ${formatMoney(amountMinor)} to ${creditorAccount}.`,
  },
  {
    name: "open account",
    describeEntry: ({ debtorAccount, currency }) => `The ${currency} account ${debtorAccount} was opened.`,
  },
  {
    name: "close statement",
    hasDetail: true,
    describeEntry: ({ debtorAccount, detail }, formatMoney) =>
      `The balance of ${debtorAccount} was ${formatMoney(detail)}.`,
  },
  {
    name: "cancel a payment of",
    hasDetail: true,
    isCommand: true,
    describeEntry: ({ debtorAccount, detail }) =>
      `The open payment of ${debtorAccount} at index ${detail} was cancelled. This entry moved no money.`,
  },
  {
    name: "amend a payment of",
    hasDetail: true,
    isCommand: true,
    describeEntry: ({ debtorAccount, detail }) =>
      `The open payment of ${debtorAccount} at index ${detail} was amended. This entry moved no money.`,
  },
  {
    name: "resume the payments of",
    isCommand: true,
    describeEntry: ({ member }) => `The open payments of ${member} were resumed. This entry moved no money.`,
  },
  ...[
    ["add a key of", "added a key"],
    ["revoke a key of", "revoked a key"],
    ["resume the keys of", "resumed its keys"],
  ].map(([name, action]) => ({
    name,
    isCommand: true,
    isKeyChange: true,
    describeEntry: ({ member }) => `${member} ${action}. This entry moved no money.`,
  })),
  {
    name: "return",
    paymentVerb: "return",
    hasDetail: true,
    describeEntry: ({ debtorAccount, creditorAccount, amountMinor, detail }, formatMoney) =>
      `${debtorAccount} returned ${formatMoney(amountMinor)} of the payment at index ${detail} to ${creditorAccount}.`,
  },
  ...[
    ["recall a payment of", "recalled"],
    ["answer the recall of a payment to", "answered the recall of"],
  ].map(([name, action]) => ({
    name,
    hasDetail: true,
    isCommand: true,
    describeEntry: ({ member, detail }) =>
      `${member} ${action} the payment at index ${detail}. This entry moved no money.`,
  })),
];
// The outcome of an opening event. The payment has neither settled nor been rejected.
export const duplicateOutcome = 4;
export const queuedOutcome = 11;
// Indexed by the outcome. Outcome 0 is "settled", or "applied" for a command.
export const rejectionReasons = [
  null,
  "AM01, zero amount",
  "AM03, currency not allowed",
  "AM04, insufficient funds",
  "AM05, duplicate reference",
  "AM12, invalid amount",
  "AC01, unknown account",
  "AC06, blocked account",
  "AG01, transaction forbidden",
  "AG03, account limit reached",
  "AB03, deadline passed",
  null,
  "DS02, cancelled",
  "NOOR, payment not open",
  "AG03, queue limit reached",
  "AM14, limit of the key exceeded",
  "DS0A, no valid approval",
  "AG01, key already used",
  "AG01, unknown key",
  "AG03, too many keys",
  "NOOR, no such settled payment",
  "ARDT, already returned",
  "AM09, returns exceed the payment",
  "AG03, too many partial returns",
];

const headerCodec = defineRecord({ kind: u8, term: u64, index: u64, ledgerTime: u64 });
export const transferFieldsCodec = defineRecord({
  member: string,
  operation: u8,
  reference: string,
  createdAt: u64,
  debtorAccount: string,
  creditorAccount: string,
  amountMinor: u64,
  currency: string,
  payloadDigest: digest,
});
const transferBodyCodec = defineRecord({
  fields: transferFieldsCodec,
  commitment: digest,
  outcome: u8,
  debtorSequence: u64,
  creditorSequence: u64,
  detail: i64,
});

export const hasTransferBody = (kind) => kind === "transfer" || kind === "event";

// Decodes the start of a salt of rules version 2 (docs/formats.md). Returns null if that is invalid.
export function readConfigurationCount({ fields, outcome, detail }) {
  if (detail === 0n || outcome === duplicateOutcome || operations[fields.operation].hasDetail) return 1n;
  const salt = BigInt.asUintN(64, detail);
  const secretBitCount = 2 * salt.toString(2).length - 65;
  return secretBitCount > 0 ? salt >> BigInt(secretBitCount) : null;
}

function checkTransferBody(kind, { fields, outcome }) {
  const operation = operations[fields.operation];
  if (!operation || outcome >= rejectionReasons.length) {
    throw new Error(`the leaf has an unknown operation (${fields.operation}) or outcome (${outcome})`);
  }
  const isQueued = outcome === queuedOutcome;
  const expectedKind = isQueued || operation.isCommand ? "event" : "transfer";
  if (kind !== expectedKind || (isQueued && operation.name !== "transfer")) {
    throw new Error(
      `a leaf of kind ${kind} cannot have operation ${fields.operation} with outcome ${outcome}`,
    );
  }
}

export function parseLeaf(encoded) {
  const reader = new ByteReader(encoded);
  const tag = string.read(reader);
  if (tag !== leafTag) throw new Error(`the leaf tag is ${quoteText(tag)}, expected ${leafTag}`);
  const header = headerCodec.read(reader);
  const kind = kindNames[header.kind];
  if (kind === undefined) throw new Error(`the leaf has the unknown kind ${header.kind}`);
  const body = (hasTransferBody(kind) ? transferBodyCodec : bytes).read(reader);
  reader.expectEnd();
  if (hasTransferBody(kind)) checkTransferBody(kind, body);
  if (header.ledgerTime > maxTime || body.fields?.createdAt > maxTime) {
    throw new Error("the leaf has a time after the year 9999");
  }
  return { ...header, kind, body };
}

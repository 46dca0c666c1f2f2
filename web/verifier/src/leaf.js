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
export const operations = [
  undefined,
  {
    name: "transfer",
    describeEntry: ({ debtorAccount, creditorAccount, amountMinor }, formatMoney) =>
      `${debtorAccount} paid ${formatMoney(amountMinor)} to ${creditorAccount}.`,
  },
  {
    name: "open account",
    describeEntry: ({ debtorAccount, currency }) => `The ${currency} account ${debtorAccount} was opened.`,
  },
  {
    name: "close statement",
    describeEntry: ({ debtorAccount, detail }, formatMoney) =>
      `The balance of ${debtorAccount} was ${formatMoney(detail)}.`,
  },
  {
    name: "cancel a payment of",
    isCommand: true,
    describeEntry: ({ debtorAccount, detail }) =>
      `The open payment of ${debtorAccount} at index ${detail} was cancelled. This entry moved no money.`,
  },
  {
    name: "amend a payment of",
    isCommand: true,
    describeEntry: ({ debtorAccount, detail }) =>
      `The open payment of ${debtorAccount} at index ${detail} was amended. This entry moved no money.`,
  },
  {
    name: "resume the payments of",
    isCommand: true,
    describeEntry: ({ member }) => `The open payments of ${member} were resumed. This entry moved no money.`,
  },
];
// The outcome of an opening event. The payment has neither settled nor been rejected.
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

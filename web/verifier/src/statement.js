// The files that `lemark statement export` writes.

import { computeRootFromRange, hashLeaf } from "./crypto.js";
import * as codec from "./encoding.js";
import { LineReader, areBytesEqual, decodeText, decodeValue } from "./encoding.js";
import { operations, parseLeaf } from "./leaf.js";
import { ProofFileReader, getHeaderLine } from "./proof_file.js";

export const statementHeaders = ["lemark/statement/v1", "lemark/statement/v2"];

const statedBalanceCodec = codec.defineRecord({ account: codec.string, balanceMinor: codec.i64 });
const entryRangeCodec = codec.defineRecord({
  firstIndex: codec.u64,
  leaves: codec.defineList(codec.bytes),
  proof: codec.defineList(codec.digest),
});
// The state of any account before its first transfer.
const initialBalance = { leaf: null, sequence: 0n, balanceMinor: 0n };

const isSettled = ({ kind, body }, operationName) =>
  kind === "transfer" && body.outcome === 0 && operations[body.fields.operation].name === operationName;

async function verifyBalance(verifier, receiptBytes) {
  const receipt = await verifier.verifyReceipt(decodeText(receiptBytes));
  const { term, index, body } = receipt.leaf;
  if (!isSettled(receipt.leaf, "close statement")) {
    throw new Error(`transaction ${term}.${index} does not record a balance`);
  }
  const { debtorAccount: account, currency } = body.fields;
  return { ...receipt, account, currency, sequence: body.debtorSequence, balanceMinor: body.detail };
}

const isPaymentOf = (leaf, account) =>
  isSettled(leaf, "transfer") &&
  [leaf.body.fields.debtorAccount, leaf.body.fields.creditorAccount].includes(account);

const getSequence = ({ body }, account) =>
  body.fields.creditorAccount === account ? body.creditorSequence : body.debtorSequence;

// Only the statement's entries prove the balance.
async function verifyClosingTransfer(verifier, receiptBytes, encodedBalance) {
  const { account, balanceMinor } = decodeValue(statedBalanceCodec, encodedBalance);
  const receipt = await verifier.verifyReceipt(decodeText(receiptBytes));
  const { leaf } = receipt;
  if (!isPaymentOf(leaf, account)) {
    throw new Error(`transaction ${leaf.term}.${leaf.index} is not a settled transfer of this account`);
  }
  const { currency } = leaf.body.fields;
  return { ...receipt, account, currency, sequence: getSequence(leaf, account), balanceMinor };
}

async function verifyEntryRange(checkpoint, encoded) {
  const { firstIndex, leaves, proof } = decodeValue(entryRangeCodec, encoded);
  const leafHashes = await Promise.all(leaves.map(hashLeaf));
  const root = await computeRootFromRange(leafHashes, firstIndex, checkpoint.index + 1n, proof);
  if (!areBytesEqual(root, checkpoint.root)) {
    throw new Error(
      `the entries from index ${firstIndex} are not in the signed ledger, so they have been altered`,
    );
  }
  return leaves.map(parseLeaf);
}

// `previous` is the preceding entry or the opening balance.
function createEntry(previous, closing, leaf) {
  const { fields } = leaf.body;
  if (
    !isPaymentOf(leaf, closing.account) ||
    fields.currency !== closing.currency ||
    leaf.index <= (previous.leaf?.index ?? 0n) ||
    leaf.index > closing.leaf.index
  ) {
    throw new Error(
      `transaction ${leaf.term}.${leaf.index} is repeated, or is not a settled transfer of this account and period`,
    );
  }
  const isCredit = fields.creditorAccount === closing.account;
  const sequence = getSequence(leaf, closing.account);
  if (sequence !== previous.sequence + 1n) {
    throw new Error(`the statement is incomplete: sequence number ${sequence} follows ${previous.sequence}`);
  }
  const changeMinor = isCredit ? fields.amountMinor : -fields.amountMinor;
  const balanceMinor = BigInt.asIntN(64, previous.balanceMinor + changeMinor);
  return { leaf, sequence, isCredit, changeMinor, balanceMinor };
}

// Returns the two balances, the entries between them, and every checkpoint that the file relies on.
export async function verifyStatement(verifier, text) {
  const reader = new ProofFileReader(verifier, text);
  const openingBytes = await reader.readOptionalValue("opening");
  const closingBytes = await reader.readValue("closing");
  const encodedBalance =
    getHeaderLine(text) !== statementHeaders[0] && (await reader.readOptionalValue("balance"));
  const closing = encodedBalance
    ? await verifyClosingTransfer(verifier, closingBytes, encodedBalance)
    : await verifyBalance(verifier, closingBytes);
  const opening = openingBytes ? await verifyBalance(verifier, openingBytes) : initialBalance;
  if (
    openingBytes &&
    (opening.account !== closing.account ||
      opening.currency !== closing.currency ||
      opening.leaf.index >= closing.leaf.index)
  ) {
    throw new Error(`the opening balance is not an earlier one of ${closing.account} in ${closing.currency}`);
  }
  const checkpoints = [opening.checkpoint, closing.checkpoint].filter(Boolean);
  const entries = [];
  for (let note; (note = await reader.readOptionalValue("checkpoint"));) {
    const { checkpoint } = await verifier.readCertificate(new LineReader(decodeText(note)));
    checkpoints.push(checkpoint);
    for (let range; (range = await reader.readOptionalValue("entries"));) {
      for (const leaf of await verifyEntryRange(checkpoint, range)) {
        entries.push(createEntry(entries.at(-1) ?? opening, closing, leaf));
        // The leaves after a closing transfer only complete the proof.
        if (leaf.index === closing.leaf.index) break;
      }
    }
  }
  await reader.expectEnd();
  const { sequence, balanceMinor } = entries.at(-1) ?? opening;
  if (sequence !== closing.sequence) {
    throw new Error(
      `the statement is incomplete: it ends with sequence number ${sequence}, ` +
        `but the closing balance follows number ${closing.sequence}`,
    );
  }
  if (balanceMinor !== closing.balanceMinor) {
    throw new Error(
      `the entries give ${balanceMinor} minor units, but the closing balance is ${closing.balanceMinor}`,
    );
  }
  return { opening, closing, entries, checkpoints };
}

// Compares an ISO 20022 payload with its transfer, as docs/formats.md defines. Replicas parse no XML.

import { duplicateOutcome, formatAmount } from "./report.js";

// An entity could hide the message's name.
const messagePattern = /[<:](FIToFICstmrCdtTrf|FICdtTrf|FinInstnCdtTrf)|<!ENTITY/;
// From the ledger outward.
const debtorAgents = "InstgAgt PrvsInstgAgt3 PrvsInstgAgt2 PrvsInstgAgt1 PrvsInstgAgt DbtrAgt Dbtr".split(
  " ",
);
const creditorAgents = "InstdAgt IntrmyAgt1 IntrmyAgt2 IntrmyAgt3 CdtrAgt Cdtr".split(" ");

function findOnlyElement(parent, selector) {
  const elements = parent?.querySelectorAll(`:scope ${selector}`) ?? [];
  if (elements.length > 1)
    throw new Error(`it has ${elements.length} ${elements[0].localName} elements, expected 1`);
  return elements[0];
}

function normalizeText(text) {
  return (text ?? "").trim().toUpperCase();
}

function compareAmount(configuration, fields, transaction) {
  const element = findOnlyElement(transaction, "> IntrBkSttlmAmt");
  if (!element || element.childElementCount > 0)
    throw new Error("it has no transaction with an IntrBkSttlmAmt");
  const [amount, code] = [element.textContent, element.getAttribute("Ccy")].map(normalizeText);
  const digits = configuration.currencies.find((record) => record.code === fields.currency)?.minorDigits ?? 0;
  const [, units, fraction = ""] = /^\+?(?=\.?\d)(\d*)(?:\.(\d*))?$/.exec(amount) ?? [];
  const isEqual =
    units !== undefined &&
    BigInt(units + fraction) * 10n ** BigInt(digits) === fields.amountMinor * 10n ** BigInt(fraction.length);
  if (code !== fields.currency || !isEqual) {
    const stated = `${amount} ${code}`.slice(0, 80).replace(/[^ -~]/g, "?");
    throw new Error(
      `IntrBkSttlmAmt is "${stated}", but the transfer has ${formatAmount(configuration, fields.amountMinor, fields.currency)}`,
    );
  }
}

// An identifier of no member contradicts nothing, since a member can act for any other bank.
function compareIdentifier(members, owner, agentName, identifier) {
  const [member] = [identifier, identifier.slice(0, 8), `${identifier.slice(0, 8)}XXX`].flatMap((key) =>
    members.filter(({ name, bic }) => name.toUpperCase() === identifier || bic.toUpperCase() === key),
  );
  if (identifier && member && member.name !== owner) {
    throw new Error(`${agentName} is ${member.name}, but the transfer has "${owner}"`);
  }
}

function compareAgent(members, account, agentNames, transaction) {
  for (const name of agentNames) {
    const agent =
      findOnlyElement(transaction, `> ${name}`) ??
      findOnlyElement(transaction.parentElement, `> GrpHdr > ${name}`);
    if (!agent) continue;
    for (const identifierName of ["BICFI", "BIC", "MmbId"]) {
      const identifier = normalizeText(findOnlyElement(agent, `> FinInstnId ${identifierName}`)?.textContent);
      compareIdentifier(members, account.split("/")[0], name, identifier);
    }
    return;
  }
}

function findAgentMismatch(members, fields, transaction) {
  try {
    compareAgent(members, fields.debtorAccount, debtorAgents, transaction);
    compareAgent(members, fields.creditorAccount, creditorAgents, transaction);
    return null;
  } catch (error) {
    return error;
  }
}

// The final leaf of a queued payment always has a salt in `detail`.
const mayBeFinalLeaf = ({ kind, body }) =>
  kind === "transfer" && body.outcome !== duplicateOutcome && body.detail !== 0n;

// Throws if `payload` is a payment message that contradicts the transfer of `receipt`.
// Returns "match", "unchecked", or "incomplete" if `verifier` cannot tell which BICs apply.
export function checkPayload(verifier, receipt, payload) {
  const [configuration, fields] = [verifier.findEntryConfiguration(receipt), receipt.leaf.body.fields];
  // A currency never changes, but the BICs of another configuration can name other members.
  const members = configuration?.members ?? [];
  const text = new TextDecoder().decode(payload);
  const asciiText = text.replaceAll("\0", ""); // ASCII characters in UTF-16.
  if (!messagePattern.test(asciiText)) return "unchecked";
  try {
    if (asciiText.includes("<!DOCTYPE")) throw new Error("it has a DOCTYPE");
    const document = new DOMParser().parseFromString(text, "application/xml");
    if (document.querySelector("parsererror"))
      throw new Error("it is not one well-formed XML document in UTF-8");
    const transaction = findOnlyElement(document.documentElement, "CdtTrfTxInf");
    compareAmount(configuration ?? receipt.configuration, fields, transaction);
    const mismatch = findAgentMismatch(members, fields, transaction);
    if (!mismatch) return configuration ? "match" : "incomplete";
    const openings =
      configuration && mayBeFinalLeaf(receipt.leaf)
        ? verifier.listOpeningConfigurations(configuration, fields.createdAt)
        : [];
    if (openings.every((opening) => findAgentMismatch(opening?.members ?? [], fields, transaction)))
      throw mismatch;
    return "incomplete";
  } catch (error) {
    throw new Error(
      `the signatures are authentic, but the payment message contradicts its transfer: ${error.message}`,
    );
  }
}

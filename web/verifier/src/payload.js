// Compares an ISO 20022 payload with its transfer, as docs/formats.md defines. Replicas parse no XML.

import { operations } from "./leaf.js";
import { parseMessage, stripXmlWhiteSpace } from "./message_parser.js";
import { decodeMessageText, isPaymentMessage } from "./payload_text.js";
import { duplicateOutcome, formatAmount } from "./report.js";

const configurationCountRulesVersion = 3;
// From the ledger outward.
const debtorAgents = "InstgAgt PrvsInstgAgt3 PrvsInstgAgt2 PrvsInstgAgt1 PrvsInstgAgt DbtrAgt Dbtr".split(
  " ",
);
const creditorAgents = "InstdAgt IntrmyAgt1 IntrmyAgt2 IntrmyAgt3 CdtrAgt Cdtr".split(" ");
// Case and width folding. Single-byte text is decoded as Latin-1, so the first row also has the bytes of
// U+0130 and U+0131 in ISO 8859-3 and ISO 8859-9.
const asciiFoldings = [
  [/[\u0130\u0131\xa9\xb9\xdd\xfd]/g, "I"],
  [/[\xdf\u1e9e]/g, "SS"],
  [/[\u017f\u212a\ufb00-\ufb06\uff01-\uff5e]/g, (character) => character.normalize("NFKC")],
];

function findOnlyElement(elements, name) {
  const found = elements.filter((element) => element.name === name);
  if (found.length > 1) throw new Error(`it has ${found.length} ${name} elements, expected 1`);
  return found[0];
}

class Message {
  constructor(payload) {
    this.elements = parseMessage(decodeMessageText(payload));
    this.transaction = findOnlyElement(this.elements, "CdtTrfTxInf");
  }

  findElement(parent, name, isRecursive = false) {
    const descendants = parent ? this.elements.slice(parent.index + 1, parent.endIndex) : [];
    return findOnlyElement(
      descendants.filter(({ parentIndex }) => isRecursive || parentIndex === parent.index),
      name,
    );
  }

  findHeader() {
    return this.findElement(this.elements[this.transaction.parentIndex], "GrpHdr");
  }
}

// Parsers and libraries may strip or fold other characters than ASCII differently.
function normalizeValue(name, text) {
  if (/[^\0-~]/.test(text)) throw new Error(`${name} has a character that is not ASCII`);
  return stripXmlWhiteSpace(text).toUpperCase();
}

// Of a value in several parts, parsers return the first, the last or all.
function readText({ name, index, endIndex, textParts }) {
  if (endIndex !== index + 1 || textParts.length > 1) throw new Error(`${name} has markup in its value`);
  return textParts.join("");
}

// MmbId is free text. It is compared without its non-ASCII characters, and also after folding them.
function listAsciiForms(identifier) {
  const text = readText(identifier);
  if (identifier.name !== "MmbId") return [normalizeValue(identifier.name, text)];
  const foldedText = asciiFoldings.reduce((result, folding) => result.replace(...folding), text);
  return [text, foldedText].map((form) => normalizeValue(identifier.name, form.replace(/[^\0-~]/g, "")));
}

function compareAmount(configuration, fields, message) {
  const element = message.findElement(message.transaction, "IntrBkSttlmAmt");
  if (!element) throw new Error("it has no transaction with an IntrBkSttlmAmt");
  const amount = normalizeValue(element.name, readText(element));
  if ([...element.attributes.keys()].some((name) => name.endsWith(":Ccy")))
    throw new Error("Ccy has a namespace prefix");
  const code = normalizeValue("Ccy", element.attributes.get("Ccy") ?? "");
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

function compareAgent(members, account, agentNames, message) {
  for (const name of agentNames) {
    const agent =
      message.findElement(message.transaction, name) ?? message.findElement(message.findHeader(), name);
    if (!agent) continue;
    const institution = message.findElement(agent, "FinInstnId");
    for (const identifierName of ["BICFI", "BIC", "MmbId"]) {
      const element = message.findElement(institution, identifierName, true);
      for (const identifier of element ? listAsciiForms(element) : [])
        compareIdentifier(members, account.split("/")[0], name, identifier);
    }
    return;
  }
}

function findAgentMismatch(members, fields, message) {
  try {
    compareAgent(members, fields.debtorAccount, debtorAgents, message);
    compareAgent(members, fields.creditorAccount, creditorAgents, message);
    return null;
  } catch (error) {
    return error;
  }
}

// The final leaf of a queued payment always has a salt in `detail`.
const mayBeFinalLeaf = ({ kind, body }) =>
  kind === "transfer" && body.outcome !== duplicateOutcome && body.detail !== 0n;

// A transfer's salt starts with the Elias gamma code of its configuration count (docs/formats.md).
function findOpeningConfiguration(verifier, { fields, outcome, detail }, executing) {
  if (detail === 0n || operations[fields.operation].name !== "transfer" || outcome === duplicateOutcome)
    return executing;
  const salt = BigInt.asUintN(64, detail);
  const secretBitCount = 2 * salt.toString(2).length - 65;
  const number = secretBitCount > 0 ? executing.number + 1n - (salt >> BigInt(secretBitCount)) : -1n;
  return number >= 0n ? verifier.findConfiguration(number) : null;
}

// Throws if `payload` is a payment message that contradicts the transfer of `receipt`.
// Returns "match", "unchecked", or "incomplete" if `verifier` cannot tell which BICs apply.
export function checkPayload(verifier, receipt, payload) {
  const [executing, { body }] = [verifier.findEntryConfiguration(receipt), receipt.leaf];
  const { fields } = body;
  const hasCount = executing?.rulesVersion >= configurationCountRulesVersion;
  const configuration = hasCount ? findOpeningConfiguration(verifier, body, executing) : executing;
  // A currency never changes, but the BICs of another configuration can name other members.
  const members = configuration?.members ?? [];
  if (!isPaymentMessage(payload)) return "unchecked";
  try {
    const message = new Message(payload);
    compareAmount(configuration ?? receipt.configuration, fields, message);
    const mismatch = findAgentMismatch(members, fields, message);
    if (!mismatch) return configuration ? "match" : "incomplete";
    const openings =
      configuration && !hasCount && mayBeFinalLeaf(receipt.leaf)
        ? verifier.listOpeningConfigurations(configuration, fields.createdAt)
        : [];
    if (openings.every((opening) => findAgentMismatch(opening?.members ?? [], fields, message)))
      throw mismatch;
    return "incomplete";
  } catch (error) {
    throw new Error(
      `the signatures are authentic, but the payment message contradicts its transfer: ${error.message}`,
    );
  }
}

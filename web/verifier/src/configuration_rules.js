// The conditions of docs/formats.md on a configuration, and on the step from one to the next.

import { areBytesEqual, quoteText, toHex } from "./encoding.js";

export const maxReplicaId = 63;
const maxRecordCount = 4096;
const maxMinorDigits = 8;
const maxDuplicateWindowSeconds = 3660 * 24 * 3600;
const maxAmountMinor = 10n ** 18n - 1n;

function validateText(fieldName, text, pattern, description) {
  if (!pattern.test(text)) throw new Error(`${fieldName} ${quoteText(text)} must be ${description}`);
}

function validateRange(fieldName, value, minValue, maxValue) {
  if (value < minValue || value > maxValue) {
    throw new Error(`${fieldName} ${value} is outside ${minValue} to ${maxValue}`);
  }
}

function validateUnique(fieldName, records, getValues) {
  const values = new Set();
  for (const value of records.flatMap(getValues)) {
    if (values.has(value)) throw new Error(`${fieldName} ${value} appears more than once`);
    values.add(value);
  }
}

function validateName(fieldName, name) {
  const description = "1 to 32 letters, digits, '.', '_' or '-', starting with a letter or digit";
  validateText(fieldName, name, /^[A-Za-z0-9][A-Za-z0-9._-]{0,31}$/, description);
}

function validateToken(fieldName, text) {
  const description = "1 to 200 printable ASCII characters, without spaces or '+'";
  validateText(fieldName, text, /^[!-*,-~]{1,200}$/, description);
}

function validateReplica({ id, site, keyName, peerAddress, clientAddress }) {
  validateRange("replica id", id, 0, maxReplicaId);
  validateName(`r${id} site`, site);
  validateToken(`r${id} key name`, keyName);
  for (const address of [peerAddress, clientAddress]) {
    validateToken(`r${id} address`, address);
    validateText(`r${id} address`, address, /^.+:[1-9][0-9]*$/, "host:port");
    validateRange(`r${id} port`, Number(address.split(":").at(-1)), 1, 65535);
  }
}

function validateMember({ name, bic, debitCaps }, currencyCodes) {
  validateText(`${name} bic`, bic, /^(|[A-Za-z0-9]{8}|[A-Za-z0-9]{11})$/, "8 or 11 letters or digits");
  for (const { currency, amountMinor } of debitCaps) {
    if (!currencyCodes.has(currency)) {
      throw new Error(`${name} debit_caps currency ${quoteText(currency)} is not in currencies`);
    }
    validateRange(`${name} debit_caps amount_minor`, amountMinor, 0n, maxAmountMinor);
  }
  validateUnique(`${name} debit_caps currency`, debitCaps, (cap) => cap.currency);
}

export function validateConfiguration(configuration) {
  const { currencies, replicas, members, governors, auditors, operators, validators } = configuration;
  const parties = [members, governors, auditors, operators, validators].flat();
  validateToken("origin", configuration.origin);
  validateRange("rules_version", configuration.rulesVersion, 1, 2 ** 32 - 1);
  validateRange(
    "duplicate_window_seconds",
    configuration.duplicateWindowSeconds,
    1,
    maxDuplicateWindowSeconds,
  );
  validateRange(
    "the number of currencies and parties",
    currencies.length + parties.length,
    0,
    maxRecordCount,
  );
  if (currencies.length === 0) throw new Error("currencies is empty");
  for (const { code, minorDigits } of currencies) {
    validateText("currency", code, /^[A-Z]{3}$/, "three upper-case letters");
    validateRange(`${code} minor_digits`, minorDigits, 0, maxMinorDigits);
  }
  for (const { name } of parties) validateName("name", name);
  replicas.forEach(validateReplica);
  const currencyCodes = new Set(currencies.map(({ code }) => code));
  for (const member of members) validateMember(member, currencyCodes);
  validateUnique("currency", currencies, ({ code }) => code);
  validateUnique("name", [...replicas, ...parties], ({ name, id }) => name ?? `r${id}`);
  validateUnique("public_key", [...replicas, ...parties], ({ publicKey }) => toHex(publicKey));
  validateUnique("key name", replicas, ({ keyName }) => keyName);
  validateUnique("address", replicas, (replica) => [replica.peerAddress, replica.clientAddress]);
  validateUnique("bic", members, ({ bic }) => bic || []);
  if (!replicas.some((replica) => replica.isVoter)) throw new Error("replicas has no voter");
  validateRange("governor_threshold", configuration.governorThreshold, 1, governors.length);
}

const findReplica = (configuration, id) => configuration.replicas.find((replica) => replica.id === id);

function validateReplicaChanges(base, successor) {
  for (const { id, isVoter, keyName, publicKey } of successor.replicas) {
    const previous = findReplica(base, id);
    if (!previous && isVoter) throw new Error(`r${id} must join as a learner before it votes`);
    if (previous && (previous.keyName !== keyName || !areBytesEqual(previous.publicKey, publicKey))) {
      throw new Error(`the key of r${id} cannot change`);
    }
  }
  for (const { id, isVoter } of base.replicas) {
    if (isVoter && !findReplica(successor, id)) {
      throw new Error(`r${id} must become a learner before it is removed`);
    }
  }
}

// Requires that `successor` may follow the last configuration of `history`.
export function validateTransition(history, successor, isRecovery) {
  const base = history.at(-1);
  validateConfiguration(successor);
  if (successor.rulesVersion < base.rulesVersion) {
    throw new Error(`rules_version cannot fall from ${base.rulesVersion} to ${successor.rulesVersion}`);
  }
  const minorDigitsByCode = new Map(successor.currencies.map(({ code, minorDigits }) => [code, minorDigits]));
  if (base.currencies.some(({ code, minorDigits }) => minorDigitsByCode.get(code) !== minorDigits)) {
    throw new Error("a currency cannot be changed or removed");
  }
  const memberNames = new Set(successor.members.map(({ name }) => name));
  if (base.members.some(({ name }) => !memberNames.has(name))) throw new Error("a member cannot be removed");
  if (!isRecovery) validateReplicaChanges(base, successor);
  // A recovery replaces every replica.
  const newReplicas = successor.replicas.filter(({ id }) => isRecovery || !findReplica(base, id));
  if (newReplicas.length === 0) return;
  const earlierReplicas = history.flatMap(({ replicas }) => replicas);
  const areAllIdsUsed = new Set([...earlierReplicas, ...newReplicas].map(({ id }) => id)).size > maxReplicaId;
  const reservedIds = new Set((areAllIdsUsed ? base.replicas : earlierReplicas).map(({ id }) => id));
  for (const { id, publicKey } of newReplicas) {
    if (
      reservedIds.has(id) ||
      earlierReplicas.some((earlier) => areBytesEqual(earlier.publicKey, publicKey))
    ) {
      throw new Error(`new replica r${id} reuses the ID or key of an earlier replica`);
    }
  }
}

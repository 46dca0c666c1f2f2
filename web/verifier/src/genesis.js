// Reads genesis.toml, the one file that a verifier trusts.

import { computeKeyId, ed25519Algorithm } from "./configuration.js";
import { maxReplicaId, validateConfiguration } from "./configuration_rules.js";
import { parseBase64, quoteText, toHex } from "./encoding.js";
import { parseToml } from "./toml.js";

const defaultDuplicateWindowSeconds = 432000n;
const maxGenesisBytes = 4 << 20;

// Calls readRecord(takeValue, takeTables), and refuses the keys of `table` that it did not take.
function readTable(table, readRecord) {
  const remaining = new Map(Object.entries(table));
  const takeValue = (key, typeName, defaultValue) => {
    const value = remaining.get(key) ?? defaultValue;
    if ((Array.isArray(value) ? "array" : typeof value) !== typeName) {
      throw new Error(`key ${key} is missing or has the wrong type`);
    }
    remaining.delete(key);
    return value;
  };
  const takeTables = (key, readElement) =>
    takeValue(key, "array", []).map((element) => readTable(element, readElement));
  const record = readRecord(takeValue, takeTables);
  if (remaining.size > 0) throw new Error(`unknown key ${[...remaining.keys()].join(", ")}`);
  return record;
}

function readReplica(takeValue) {
  const name = takeValue("id", "string");
  if (!/^r(0|[1-9][0-9]?)$/.test(name) || Number(name.slice(1)) > maxReplicaId) {
    throw new Error(`replica id ${quoteText(name)} is not r0 to r${maxReplicaId}`);
  }
  const [keyName, keyId, ...keyParts] = takeValue("verifier_key", "string").split("+");
  const key = parseBase64("verifier_key", keyParts.join("+"), 33);
  if (key[0] !== ed25519Algorithm) throw new Error(`the key algorithm of ${name} is not Ed25519`);
  return {
    id: Number(name.slice(1)),
    site: takeValue("site", "string"),
    keyName,
    declaredKeyId: keyId,
    publicKey: key.subarray(1),
    peerAddress: takeValue("peer_address", "string"),
    clientAddress: takeValue("client_address", "string"),
    isVoter: takeValue("is_voter", "boolean", true),
  };
}

function readParty(takeValue) {
  return {
    name: takeValue("name", "string"),
    publicKey: parseBase64("public_key", takeValue("public_key", "string"), 32),
  };
}

function readMember(takeValue, takeTables) {
  return {
    ...readParty(takeValue),
    bic: takeValue("bic", "string", ""),
    isSuspended: takeValue("is_suspended", "boolean", false),
    debitCaps: takeTables("debit_caps", (take) => ({
      currency: take("currency", "string"),
      amountMinor: take("amount_minor", "bigint"),
    })),
  };
}

function readGenesis(takeValue, takeTables) {
  const version = takeValue("version", "bigint");
  if (version !== 1n) throw new Error(`version is ${version}, expected 1`);
  return {
    origin: takeValue("origin", "string"),
    number: 0n,
    rulesVersion: Number(takeValue("rules_version", "bigint", 1n)),
    duplicateWindowSeconds: takeValue("duplicate_window_seconds", "bigint", defaultDuplicateWindowSeconds),
    currencies: takeTables("currencies", (take) => ({
      code: take("code", "string"),
      minorDigits: Number(take("minor_digits", "bigint")),
    })),
    replicas: takeTables("replicas", readReplica),
    members: takeTables("members", readMember),
    governorThreshold: Number(takeValue("governor_threshold", "bigint")),
    governors: takeTables("governors", readParty),
    auditors: takeTables("auditors", readParty),
    operators: takeTables("operators", readParty),
    validators: takeTables("validators", readParty),
    expectsDrill: takeValue("drill", "boolean", false),
  };
}

export async function parseGenesis(bytes) {
  if (bytes.length > maxGenesisBytes) throw new Error(`the file exceeds ${maxGenesisBytes} bytes`);
  const genesis = readTable(parseToml(new TextDecoder("utf-8", { fatal: true }).decode(bytes)), readGenesis);
  for (const replica of genesis.replicas) {
    if (toHex(await computeKeyId(replica)) !== replica.declaredKeyId) {
      throw new Error(`the key ID of r${replica.id} does not match its name and key`);
    }
  }
  validateConfiguration(genesis);
  return genesis;
}

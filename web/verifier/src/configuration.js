// Configurations: genesis.toml, and the signed proposals that replace one configuration by the next.

import { parse as parseToml } from "smol-toml";

import { computeSha256, isSignatureValid } from "./crypto.js";
import * as codec from "./encoding.js";
import { areBytesEqual, defineList, defineRecord, parseBase64, quoteText, toHex } from "./encoding.js";

const { boolean, digest, publicKey, signature, string, u8, u32, u64 } = codec;
const parties = defineList(defineRecord({ name: string, publicKey }));
const configurationCodec = defineRecord({
  origin: string,
  number: u64,
  rulesVersion: u32,
  duplicateWindowSeconds: u64,
  currencies: defineList(defineRecord({ code: string, minorDigits: u8 })),
  replicas: defineList(
    defineRecord({
      id: u8,
      site: string,
      keyName: string,
      publicKey,
      peerAddress: string,
      clientAddress: string,
      isVoter: boolean,
    }),
  ),
  members: defineList(
    defineRecord({
      name: string,
      bic: string,
      publicKey,
      isSuspended: boolean,
      debitCaps: defineList(defineRecord({ currency: string, amountMinor: u64 })),
    }),
  ),
  governorThreshold: u32,
  governors: parties,
  auditors: parties,
  operators: parties,
  validators: parties,
});
export const checkpointCodec = defineRecord({
  term: u64,
  index: u64,
  root: digest,
  configurationNumber: u64,
});
const proposalCodec = defineRecord({
  baseDigest: digest,
  configuration: configurationCodec,
  resumeCheckpoint: codec.defineOptional(checkpointCodec),
});
const signedProposalCodec = defineRecord({
  proposal: proposalCodec,
  signatures: defineList(defineRecord({ name: string, signature })),
});

const ed25519Algorithm = 1;
const defaultDuplicateWindowSeconds = 432000n;
const maxReplicaId = 63;

export async function computeKeyId({ keyName, publicKey }) {
  return (await computeSha256(codec.encodeText(`${keyName}\n`), [ed25519Algorithm], publicKey)).subarray(
    0,
    4,
  );
}

export function computeConfigurationDigest(configuration) {
  return computeSha256(string.encode("lemark/configuration/v1"), configurationCodec.encode(configuration));
}

// Checks the conditions on which a count of signatures depends.
function validateConfiguration(configuration) {
  const { replicas, members, governors, auditors, operators, validators, governorThreshold } = configuration;
  const records = [replicas, members, governors, auditors, operators, validators].flat();
  if (new Set(records.map((record) => record.name ?? `r${record.id}`)).size !== records.length) {
    throw new Error("two parties have the same name");
  }
  if (new Set(records.map((record) => toHex(record.publicKey))).size !== records.length) {
    throw new Error("two parties have the same public key");
  }
  if (!replicas.some((replica) => replica.isVoter)) throw new Error("replicas has no voter");
  if (governorThreshold < 1 || governorThreshold > governors.length) {
    throw new Error(`governor_threshold ${governorThreshold} is outside 1 to ${governors.length}`);
  }
}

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
  };
}

export async function parseGenesis(text) {
  const genesis = readTable(
    parseToml(codec.normalizeTextFile(text), { integersAsBigInt: true }),
    readGenesis,
  );
  for (const replica of genesis.replicas) {
    if (toHex(await computeKeyId(replica)) !== replica.declaredKeyId) {
      throw new Error(`the key ID of r${replica.id} does not match its name and key`);
    }
  }
  validateConfiguration(genesis);
  return genesis;
}

// A member alone may suspend itself, and change nothing else.
function isFreeze(base, { proposal, signatures }) {
  const member = base.members.find(({ name }) => name === signatures[0]?.name);
  if (signatures.length !== 1 || !member || member.isSuspended || proposal.resumeCheckpoint) return false;
  const members = base.members.map((record) =>
    record === member ? { ...record, isSuspended: true } : record,
  );
  const expected = { ...base, number: base.number + 1n, members };
  return areBytesEqual(
    configurationCodec.encode(expected),
    configurationCodec.encode(proposal.configuration),
  );
}

// Returns the proposal in the encoded signed proposal, if it extends `base`.
export async function verifyProposal(base, encoded) {
  const signedProposal = codec.decodeValue(signedProposalCodec, encoded);
  const { proposal, signatures } = signedProposal;
  const { origin, number } = proposal.configuration;
  if (
    !areBytesEqual(proposal.baseDigest, await computeConfigurationDigest(base)) ||
    origin !== base.origin ||
    number !== base.number + 1n
  ) {
    throw new Error(`the proposal does not extend configuration ${base.number} of this ledger`);
  }
  validateConfiguration(proposal.configuration);
  const [signers, threshold] = isFreeze(base, signedProposal)
    ? [base.members, 1]
    : [base.governors, base.governorThreshold];
  const unusedKeys = new Map(signers.map((signer) => [signer.name, signer.publicKey]));
  const message = codec.concatenateBytes([
    string.encode("lemark/governance/v1"),
    proposalCodec.encode(proposal),
  ]);
  for (const { name, signature } of signatures) {
    if (!unusedKeys.has(name) || !(await isSignatureValid(unusedKeys.get(name), message, signature))) {
      throw new Error(`the proposal's signature of ${quoteText(name)} is unauthorised, repeated or invalid`);
    }
    unusedKeys.delete(name);
  }
  if (signatures.length < threshold) {
    throw new Error(
      `the proposal has ${signatures.length} governor signatures, the threshold is ${threshold}`,
    );
  }
  return proposal;
}

// The encoding of configurations, and the signed proposals that replace one configuration by the next.

import { validateConfiguration, validateTransition } from "./configuration_rules.js";
import { computeSha256, isSignatureValid } from "./crypto.js";
import * as codec from "./encoding.js";
import { areBytesEqual, defineList, defineRecord, quoteText } from "./encoding.js";

const { boolean, digest, publicKey, signature, string, u8, u32, u64 } = codec;
const parties = defineList(defineRecord({ name: string, publicKey }));
export const configurationCodec = defineRecord({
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
// A tag byte selects the fields.
const recoveryVariants = [
  {},
  { resumeCheckpoint: checkpointCodec },
  { resumeCheckpoint: checkpointCodec, certifiedIndex: u64 },
  { resetTime: u64 },
  {
    resumeCheckpoint: checkpointCodec,
    certifiedIndex: u64,
    firstTerm: u64,
    lostRanges: defineList(
      defineRecord({ firstIndex: u64, lastIndex: u64, missingIndex: u64, anchor: codec.bytes }),
    ),
    isDrill: boolean,
  },
].map((fields) => defineRecord(fields));
const recoveryCodec = {
  read(reader) {
    const tag = u8.read(reader);
    if (tag > 4) throw new Error(`the recovery tag is ${tag}, expected 0 to 4`);
    return { tag, ...recoveryVariants[tag].read(reader) };
  },
  encode: (value) => codec.concatenateBytes([[value.tag], recoveryVariants[value.tag].encode(value)]),
};
export const proposalCodec = defineRecord({
  baseDigest: digest,
  configuration: configurationCodec,
  recovery: recoveryCodec,
});
const signedProposalCodec = defineRecord({
  proposal: proposalCodec,
  signatures: defineList(defineRecord({ name: string, signature })),
});

export const ed25519Algorithm = 1;

export async function computeKeyId({ keyName, publicKey }) {
  return (await computeSha256(codec.encodeText(`${keyName}\n`), [ed25519Algorithm], publicKey)).subarray(
    0,
    4,
  );
}

export function computeConfigurationDigest(configuration) {
  return computeSha256(string.encode("lemark/configuration/v1"), configurationCodec.encode(configuration));
}

// A member alone may suspend itself, and change nothing else.
function isFreeze(base, { proposal, signatures }) {
  const member = base.members.find(({ name }) => name === signatures[0]?.name);
  if (signatures.length !== 1 || !member || member.isSuspended || proposal.recovery.tag !== 0) return false;
  const members = base.members.map((record) =>
    record === member ? { ...record, isSuspended: true } : record,
  );
  const expected = { ...base, number: base.number + 1n, members };
  return areBytesEqual(
    configurationCodec.encode(expected),
    configurationCodec.encode(proposal.configuration),
  );
}

async function formatDrillOrigin(baseOrigin, firstTerm) {
  const digestText = codec.toHex(await computeSha256(codec.encodeText(baseOrigin)));
  return `drill.invalid/${digestText.slice(0, 16)}/${firstTerm}`;
}

function validateEpochStart({ resumeCheckpoint: { term, index }, certifiedIndex, firstTerm, lostRanges }) {
  if (firstTerm <= term || certifiedIndex >= index) {
    throw new Error(
      `first_term ${firstTerm} must be above, and certified_index ${certifiedIndex} below, ` +
        `the resume checkpoint ${term}.${index}`,
    );
  }
  let previousIndex = 0n;
  for (const { firstIndex, lastIndex } of lostRanges) {
    if (firstIndex <= previousIndex || lastIndex < firstIndex || lastIndex >= index) {
      throw new Error(
        `the lost range ${firstIndex} to ${lastIndex} is not between indexes ${previousIndex} and ${index}`,
      );
    }
    previousIndex = lastIndex;
  }
}

// Returns the proposal in the encoded signed proposal, if it extends the last configuration of `history`.
// Unless `isBaseExact`, that configuration has only the number and the signers of the real base.
export async function verifyProposal(history, encoded, isBaseExact) {
  const base = history.at(-1);
  const signedProposal = codec.decodeValue(signedProposalCodec, encoded);
  const { proposal, signatures } = signedProposal;
  const { origin, number } = proposal.configuration;
  const { resumeCheckpoint = null, firstTerm, isDrill } = proposal.recovery;
  const expectedOrigin = isDrill ? await formatDrillOrigin(base.origin, firstTerm) : base.origin;
  const matchesBase = isBaseExact
    ? areBytesEqual(proposal.baseDigest, await computeConfigurationDigest(base))
    : resumeCheckpoint === null;
  if (!matchesBase || origin !== expectedOrigin || number !== base.number + 1n) {
    throw new Error(`the proposal does not extend configuration ${base.number} of this ledger`);
  }
  if (resumeCheckpoint && resumeCheckpoint.configurationNumber !== base.number) {
    throw new Error(`the resume checkpoint does not name configuration ${base.number}`);
  }
  if (firstTerm !== undefined) validateEpochStart(proposal.recovery);
  if (isBaseExact) validateTransition(history, proposal.configuration, resumeCheckpoint !== null);
  else validateConfiguration(proposal.configuration);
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
  const signerKeys = base.governors
    .filter((governor) => signatures.some(({ name }) => name === governor.name))
    .map((governor) => governor.publicKey);
  const requiredSignerCount = signers === base.governors ? threshold : 0;
  return { ...proposal, resumeCheckpoint, signerKeys, requiredSignerCount };
}

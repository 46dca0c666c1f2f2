// The delegated keys and the approval in an evidence file.

import { computeRootFromInclusion, computeSha256, hashLeaf, isSignatureValid } from "./crypto.js";
import * as codec from "./encoding.js";
import { ByteReader, areBytesEqual, concatenateBytes, decodeText, decodeValue } from "./encoding.js";
import { transferFieldsCodec } from "./leaf.js";

export const maxKeyCertificateCount = 4;
// In the order of their bits.
export const roleNames = ["read", "submit", "administer", "approve"];
const maxAmountMinor = 10n ** 18n - 1n;
const approvalFlag = 0x80;

const {
  boolean,
  defineFixedBytes,
  defineList,
  defineRecord,
  digest,
  publicKey,
  signature,
  string,
  u8,
  u32,
  u64,
} = codec;
const defineOptional = (value) => ({
  read: (reader) => (boolean.read(reader) ? value.read(reader) : null),
  encode: (content) => (content === null ? Uint8Array.of(0) : concatenateBytes([[1], value.encode(content)])),
});
const limit = defineOptional(u64);
const grantCodec = defineRecord({
  publicKey,
  name: string,
  roles: u8,
  needsChangeApproval: boolean,
  limits: defineList(
    defineRecord({ currency: string, amountLimit: limit, dailyLimit: limit, approvalThreshold: limit }),
  ),
});
const certificateCodec = defineRecord({ grant: grantCodec, issuerKey: publicKey, signature });
const additionCodec = defineRecord({ certificate: certificateCodec, recoveryId: u64 });
const additionProofCodec = defineRecord({ receipt: codec.bytes, addition: additionCodec });
const addKeyOperation = 7;
const nonce = defineFixedBytes(16);
const listCodec = defineRecord({ expiresAt: u64, requestCount: u32, root: digest });
// The fields that precede a condition's approval. Its other fields follow that.
const conditionStartCodec = defineRecord({ nonce, stream: defineOptional(defineFixedBytes(17)), flags: u8 });
const approvalCodec = defineRecord({
  publicKey,
  signature,
  list: listCodec,
  offset: u32,
  nonce,
  proof: defineList(digest),
});

export const hasRole = (grant, roleName) => (grant.roles & (1 << roleNames.indexOf(roleName))) !== 0;
export const computeTransferDigest = (fields) =>
  hashLeaf(concatenateBytes([string.encode("lemark/transfer/v1"), transferFieldsCodec.encode(fields)]));

// The signed message is `tag`, the origin and `parts`. The origins differ in a drill, which keeps the earlier
// entries of production.
export async function isSignedForLedger(configurations, key, keySignature, tag, ...parts) {
  const isSignedFor = ({ origin }) =>
    isSignatureValid(
      key,
      concatenateBytes([string.encode(tag), string.encode(origin), ...parts]),
      keySignature,
    );
  return (await isSignedFor(configurations.at(-1))) || isSignedFor(configurations[0]);
}

function validateGrant(grant) {
  const { name, roles, needsChangeApproval, limits } = grant;
  const areLimitsValid = limits.every(
    ({ currency, ...amounts }, offset) =>
      /^[A-Z]{3}$/.test(currency) &&
      currency > (limits[offset - 1]?.currency ?? "") &&
      Object.values(amounts).every((amount) => amount === null || amount <= maxAmountMinor),
  );
  if (
    !/^[ -~]{1,32}$/.test(name) ||
    roles === 0 ||
    roles >= 1 << roleNames.length ||
    (needsChangeApproval && !hasRole(grant, "administer")) ||
    (limits.length > 0 && !hasRole(grant, "submit")) ||
    limits.length > 16 ||
    !areLimitsValid
  ) {
    throw new Error("a key's certificate has an invalid name, role or limit");
  }
}

// Returns the certificate of a `key` line. Its signature alone would not prove the ledger's grant, since a revoked
// administrator can sign another.
export async function verifyKeyAddition(verifier, member, encoded) {
  const { receipt, addition } = decodeValue(additionProofCodec, encoded);
  const { index, body } = (await verifier.verifyReceipt(decodeText(receipt))).leaf;
  if (
    body.fields?.operation !== addKeyOperation ||
    body.fields.member !== member ||
    body.outcome !== 0 ||
    !areBytesEqual(await computeSha256(additionCodec.encode(addition)), body.fields.payloadDigest)
  ) {
    throw new Error(`entry ${index} has not added the key of its certificate`);
  }
  return addition.certificate;
}

// Returns the grant of `key` and then that of its administrator, or none for a configuration key.
export async function verifyKeyChain(configurations, member, key, roleName, certificates) {
  const records = configurations.flatMap((configuration) => configuration.members);
  if (records.some((record) => record.name === member && areBytesEqual(record.publicKey, key))) return [];
  const certificate = certificates.find(({ grant }) => areBytesEqual(grant.publicKey, key));
  if (!certificate) throw new Error(`the signing key is not a key of ${member}`);
  const { grant, issuerKey } = certificate;
  validateGrant(grant);
  const parts = [string.encode(member), grantCodec.encode(grant)];
  if (!(await isSignedForLedger(configurations, issuerKey, certificate.signature, "lemark/key/v1", ...parts)))
    throw new Error(`the certificate of key ${grant.name} does not verify`);
  if (!hasRole(grant, roleName)) throw new Error(`key ${grant.name} lacks the role for what it has signed`);
  // Only a configuration key adds administrators, which also bounds the recursion.
  const issuerCertificates = hasRole(grant, "administer") ? [] : certificates;
  return [
    grant,
    ...(await verifyKeyChain(configurations, member, issuerKey, "administer", issuerCertificates)),
  ];
}

// `authorization` is verified, and `condition` is the preimage of its salt. Returns the approver's grants.
export async function verifyApprover(configurations, fields, authorization, condition, certificates) {
  const salt = await computeSha256(string.encode("lemark/salt/v3"), condition);
  if (!areBytesEqual(authorization.proof[0] ?? [], salt))
    throw new Error("the condition is not the one that was signed for the transfer");
  const reader = new ByteReader(condition);
  if ((conditionStartCodec.read(reader).flags & approvalFlag) === 0)
    throw new Error("the signed condition has no approval");
  const approval = approvalCodec.read(reader);
  const { list } = approval;
  const requestDigest = await computeTransferDigest({ ...fields, createdAt: 0n });
  const leafHash = await hashLeaf(
    concatenateBytes([string.encode("lemark/approved/v1"), approval.nonce, requestDigest]),
  );
  const root = await computeRootFromInclusion(
    leafHash,
    BigInt(approval.offset),
    BigInt(list.requestCount),
    approval.proof,
  );
  if (!areBytesEqual(root, list.root))
    throw new Error(`the approval is not for reference ${fields.reference}`);
  const tag = "lemark/approval/v1";
  if (
    !(await isSignedForLedger(
      configurations,
      approval.publicKey,
      approval.signature,
      tag,
      listCodec.encode(list),
    ))
  )
    throw new Error("the signature of the approval does not verify");
  if (areBytesEqual(approval.publicKey, authorization.publicKey))
    throw new Error("the signing key has approved its own request");
  return verifyKeyChain(configurations, fields.member, approval.publicKey, "approve", certificates);
}

export function verifyGrantTerms(grant, { currency, amountMinor }, isKeyChange, isApproved) {
  const limits = grant.limits.find((item) => item.currency === currency);
  const exceeds = (limitMinor) => amountMinor > (limitMinor ?? amountMinor);
  if (exceeds(limits ? limits.amountLimit : grant.limits.length > 0 ? 0n : null))
    throw new Error(`the transfer exceeds the amount limit of key ${grant.name}`);
  if (!isApproved && (isKeyChange ? grant.needsChangeApproval : exceeds(limits?.approvalThreshold)))
    throw new Error(`the request lacks the approval that key ${grant.name} needs`);
}

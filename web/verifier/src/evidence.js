// The files that `lemark evidence export` writes.

import { computeRootFromInclusion, computeSha256, isConsistencyProofValid } from "./crypto.js";
import * as codec from "./encoding.js";
import { LineReader, areBytesEqual, decodeText, decodeValue } from "./encoding.js";
import * as keys from "./keys.js";
import { hasTransferBody, operations, queuedOutcome } from "./leaf.js";
import { checkPayload } from "./payload.js";
import { ProofFileReader } from "./proof_file.js";

export const evidenceHeaders = ["lemark/evidence/v1", "lemark/evidence/v2"];

const { bytes, digest, publicKey, signature, string, u32 } = codec;
const proof = codec.defineList(digest);
const authorizationCodec = codec.defineRecord({
  payload: bytes,
  publicKey,
  signature,
  transferCount: u32,
  offset: u32,
  batchRoot: digest,
  proof,
});
const checkpointLinkCodec = codec.defineRecord({ signedNote: bytes, proof });

// The member may have had its configuration key in any of `configurations`. Returns the grants of the signer, and
// those of the approver or null.
async function verifyAuthorization(configurations, body, authorization, certificates, condition) {
  const { fields, commitment, outcome } = body;
  const { payload, publicKey, signature, transferCount, offset, batchRoot, proof } = authorization;
  const { member } = fields;
  if (!areBytesEqual(await computeSha256(payload), fields.payloadDigest)) {
    throw new Error("the payload does not match the digest in the ledger entry");
  }
  const { isKeyChange } = operations[fields.operation];
  const roleName = isKeyChange ? "administer" : "submit";
  const signerGrants = await keys.verifyKeyChain(configurations, member, publicKey, roleName, certificates);
  const batch = [u32.encode(transferCount), batchRoot];
  const parts = [string.encode(member), ...batch];
  if (!(await keys.isSignedForLedger(configurations, publicKey, signature, "lemark/batch/v1", ...parts)))
    throw new Error(`the signature of ${member} does not verify`);
  if (
    !areBytesEqual(
      await computeSha256(string.encode("lemark/signature/v1"), publicKey, ...batch, signature),
      commitment,
    )
  ) {
    throw new Error(`the signature of ${member} is not the one in the ledger entry`);
  }
  const transferDigest = await keys.computeTransferDigest(fields);
  if (
    !areBytesEqual(
      await computeRootFromInclusion(transferDigest, BigInt(offset), BigInt(transferCount), proof),
      batchRoot,
    )
  ) {
    throw new Error("the transfer is not in the signed batch");
  }
  const isAccepted = outcome === 0 || outcome === queuedOutcome;
  if (condition && !isAccepted) throw new Error("the evidence has a condition, but no accepted approval");
  const approverGrants = condition
    ? await keys.verifyApprover(configurations, fields, authorization, condition, certificates)
    : null;
  if (isAccepted && signerGrants.length > 0)
    keys.verifyGrantTerms(signerGrants[0], fields, isKeyChange, approverGrants !== null);
  return { signerGrants, approverGrants };
}

async function verifyCheckpointLink(verifier, receiptCheckpoint, link) {
  const { checkpoint } = await verifier.readCertificate(new LineReader(decodeText(link.signedNote)));
  const [older, newer] =
    checkpoint.index < receiptCheckpoint.index
      ? [checkpoint, receiptCheckpoint]
      : [receiptCheckpoint, checkpoint];
  if (
    !(await isConsistencyProofValid(older.index + 1n, older.root, newer.index + 1n, newer.root, link.proof))
  ) {
    throw new Error("the consistency proof does not verify");
  }
  return checkpoint;
}

async function readKeyLines(reader) {
  const lines = [];
  while (lines.length < keys.maxKeyCertificateCount) {
    const encoded = await reader.readOptionalValue("key");
    if (!encoded) break;
    lines.push(encoded);
  }
  return lines;
}

// Returns the fields of Verifier.verifyReceipt and verifyAuthorization, the payload and its verdict, and
// the linked checkpoint or null.
export async function verifyEvidence(verifier, text) {
  // Every link is read before anything is verified, since a later one may revoke a certificate.
  const reader = new ProofFileReader(verifier, text);
  const values = {
    receipt: await reader.readValue("receipt"),
    authorization: await reader.readValue("authorization"),
    keyLines: await readKeyLines(reader),
    condition: await reader.readOptionalValue("condition"),
    consistency: await reader.readOptionalValue("consistency"),
  };
  await reader.expectEnd();
  const receipt = await verifier.verifyReceipt(decodeText(values.receipt));
  if (!hasTransferBody(receipt.leaf.kind)) throw new Error("the entry is not a transfer");
  const authorization = decodeValue(authorizationCodec, values.authorization);
  const { member } = receipt.leaf.body.fields;
  const certificates = [];
  for (const line of values.keyLines) certificates.push(await keys.verifyKeyAddition(verifier, member, line));
  const grants = await verifyAuthorization(
    verifier.getConfigurations(),
    receipt.leaf.body,
    authorization,
    certificates,
    values.condition,
  );
  const linkedCheckpoint = values.consistency
    ? await verifyCheckpointLink(
        verifier,
        receipt.checkpoint,
        decodeValue(checkpointLinkCodec, values.consistency),
      )
    : null;
  const payloadVerdict = checkPayload(verifier, receipt, authorization.payload);
  return { ...receipt, ...grants, payload: authorization.payload, payloadVerdict, linkedCheckpoint };
}

// The files that `lemark evidence export` writes.

import {
  computeRootFromInclusion,
  computeSha256,
  hashLeaf,
  isConsistencyProofValid,
  isSignatureValid,
} from "./crypto.js";
import * as codec from "./encoding.js";
import { LineReader, areBytesEqual, concatenateBytes, decodeText, decodeValue } from "./encoding.js";
import { hasTransferBody, transferFieldsCodec } from "./leaf.js";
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

// The member may have had its key in any of `configurations`.
async function verifyAuthorization(configurations, { fields, commitment }, authorization) {
  const { payload, publicKey, signature, transferCount, offset, batchRoot, proof } = authorization;
  const { member } = fields;
  if (!areBytesEqual(await computeSha256(payload), fields.payloadDigest)) {
    throw new Error("the payload does not match the digest in the ledger entry");
  }
  const members = configurations.flatMap((configuration) => configuration.members);
  if (!members.some((record) => record.name === member && areBytesEqual(record.publicKey, publicKey))) {
    throw new Error(`the signing key is not a key of ${member}`);
  }
  const batch = [u32.encode(transferCount), batchRoot];
  const isSignedFor = ({ origin }) => {
    const message = concatenateBytes([...["lemark/batch/v1", origin, member].map(string.encode), ...batch]);
    return isSignatureValid(publicKey, message, signature);
  };
  // The origins differ in a drill, which keeps the earlier transfers of production.
  if (!(await isSignedFor(configurations.at(-1))) && !(await isSignedFor(configurations[0])))
    throw new Error(`the signature of ${member} does not verify`);
  if (
    !areBytesEqual(
      await computeSha256(string.encode("lemark/signature/v1"), publicKey, ...batch, signature),
      commitment,
    )
  ) {
    throw new Error(`the signature of ${member} is not the one in the ledger entry`);
  }
  const transferDigest = await hashLeaf(
    concatenateBytes([string.encode("lemark/transfer/v1"), transferFieldsCodec.encode(fields)]),
  );
  if (
    !areBytesEqual(
      await computeRootFromInclusion(transferDigest, BigInt(offset), BigInt(transferCount), proof),
      batchRoot,
    )
  ) {
    throw new Error("the transfer is not in the signed batch");
  }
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

// Returns the fields of Verifier.verifyReceipt, the payload and its verdict, and the linked checkpoint or null.
export async function verifyEvidence(verifier, text) {
  // Every link is read before anything is verified, since a later one may revoke a certificate.
  const reader = new ProofFileReader(verifier, text);
  const values = {
    receipt: await reader.readValue("receipt"),
    authorization: await reader.readValue("authorization"),
    consistency: await reader.readOptionalValue("consistency"),
  };
  await reader.expectEnd();
  const receipt = await verifier.verifyReceipt(decodeText(values.receipt));
  if (!hasTransferBody(receipt.leaf.kind)) throw new Error("the entry is not a transfer");
  const authorization = decodeValue(authorizationCodec, values.authorization);
  await verifyAuthorization(verifier.getConfigurations(), receipt.leaf.body, authorization);
  const linkedCheckpoint = values.consistency
    ? await verifyCheckpointLink(
        verifier,
        receipt.checkpoint,
        decodeValue(checkpointLinkCodec, values.consistency),
      )
    : null;
  const payloadVerdict = checkPayload(verifier, receipt, authorization.payload);
  return { ...receipt, payload: authorization.payload, payloadVerdict, linkedCheckpoint };
}

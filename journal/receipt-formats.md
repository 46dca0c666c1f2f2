# Hashing and encoding of transfers

## Problem

Every replica parses every batch and builds every leaf, so these costs are multiplied by seven. Per 1 KB transfer the
format needs five SHA-256 calls: the payload, the transfer digest, one node of the batch tree, the leaf, and one
node of the ledger's tree. Anything else is overhead.

## Decisions

- A parsed batch holds views into its encoding, and one vector. Digests and leaves are encoded by the same codec as
  every other format, into a buffer on the stack (`FixedBuffer`), so no second encoder can drift from the first.
- `sign_batch` encodes with a zero signature, runs the parser, and fills the signature in. The payloads are hashed once,
  and a client cannot sign what a replica would refuse.
- One recursion over RFC 6962 subtrees builds and checks range proofs. A batch's receipts share one proof, and the
  inclusion proof of a single leaf falls out of the same traversal.
- Base64 goes through libsodium, which accepts only canonical padding. Input is first restricted to ASCII, so that
  the result does not depend on how a libsodium version treats other bytes.

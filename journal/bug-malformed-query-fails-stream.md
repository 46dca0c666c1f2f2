# One malformed query failed the calls of other threads

**Found by** a tester (a model).

**How it showed.** A status query with a Latin-1 reference gave `invalid_argument` to most concurrent reads and retries.

**Cause.** Queries share a message, and protobuf refuses a whole message for one string that is not UTF-8. An oversized query had the same effect.

**Fix.** The reader refuses a member, reference, account or currency that is not printable ASCII of at most 256 bytes. The ledger has no such name.

**Cost.** None.

**Tests.** `ReadTest.MalformedQueryFailsAtOnceAndReachesNoReplica`.

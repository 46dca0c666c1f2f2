# A batch of version 4 overtakes one with `reference_checks`

**Found by** a tester (a model) of the core. In one gRPC stream, a debit of version 4 executed before its funding of version 2, and got AM04.

**Cause.** A batch that execution checks bypassed `ReferenceChecker`, whose queue keeps a member's batches in order.

**Fix.** It bypasses that queue only while the member has no batch there, which costs one lookup in a map that is normally empty.

**Test.** The scenario `batch_of_version_4_follows_a_batch_that_waits_for_its_reference_check`.

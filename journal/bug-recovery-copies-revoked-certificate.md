# A recovery copied a snapshot whose certificate an earlier one had revoked

**Found by** an independent tester (a model) of the operator's tools. A recovery resumed between a snapshot and its certificate. A second one had an old disk with that snapshot among its sources.
`prepare` copied the snapshot, every new replica rejected it, and the ledger never started.

**Cause.** It sufficed that any source reached the certificate, here the old disk, although another source was selected. The check for discarded snapshots looks only at the snapshot's own entry.

**Fix.** A source that has followed that recovery starts at an earlier snapshot or at genesis. The first fix [excluded too many sources](bug-regressions-of-branch-selection.md).

**Rejected.** Ignoring the snapshot altogether would make the old disk look damaged if it has evicted its early entries.

**Cost.** A longer replay in that case.

**Test.** `test_recovery_copies_no_snapshot_whose_certificate_an_earlier_one_revoked`.

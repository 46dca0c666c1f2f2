# A disaster recovery brought a revoked key back

**Found by** an independent tester (a model) of the operator's tools. A recovery from a backup older than a key rotation listed no loss, and the old key paid again, although `--history` proved the rotation.

**Cause.** `prepare` started from the salvaged configuration, and compared `--history` with it only for recoveries.

**An attempt that failed.** The proposal took the latest configuration of `--history` whole. A second independent tester (a model) recovered again from a newer disk, so that the two histories had forked: the disk's own
rotations were undone. And a lost freeze became a plain suspension, which `--resume-member` ended.

**Fix.** The proposal repeats what `--history` has changed since the last common configuration, record by record, and replaces a frozen key by a random one. So governors see and sign the lost changes again, and `losses` names them. It also names the entries that only a snapshot's certificate shows.

**A second attempt that failed.** That merge let a record stand if the sources had changed it, and took lists of parties whole. A third tester (a model) let a first recovery repeat a rotation, froze the new key,
and recovered again from a disk that had the rotation: the frozen key paid. The rule is now about keys. None survives that either history has held and dropped since they forked, and a suspension in either stays.

**Cost.** The same sources give another proposal with another `--history`. A change that no history file has is still lost, and so is a freeze by a suspended member that no source holds.
A proposal cannot be both a recovery and a reset of ledger time, so `losses` tells the governors to repeat a lost reset.

**Tests.** `test_key_that_a_lost_configuration_has_revoked_stays_revoked` and tests/integration/test_lost_configurations.py.

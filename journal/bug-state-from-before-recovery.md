# Keys, disks and proofs from before a disaster recovery

**Found by** independent testers (models) of the operator's tools and of the clients.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A repeated recovery accepted the replicas of the one that it discarded, whose receipts then verified | Keys were compared only with the salvaged ledger's history | `prepare` also refuses every key of `--history` | `test_a_repeated_recovery_needs_new_keys_and_gets_its_own_checkpoint` |
| A new replica exited at every start on an old disk | It installed a snapshot whose certificate the recovery had discarded | Such a snapshot counts as unusable | `test_a_new_replica_starts_on_an_old_disk_with_a_discarded_snapshot` |
| Evidence of a kept transfer was refused | Links of lost configuration changes were appended to the recovered history | All three verifiers skip the links after the point where only their history has a recovery | `test_evidence_of_a_kept_transfer_verifies_despite_discarded_links` |

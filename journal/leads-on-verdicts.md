# Leads about traces, verdicts and health

Independent testers (models) suspected these and did not show them. The leads about the audit are in [leads-on-lost-data](leads-on-lost-data.md) and the entries `bug-audit-*`.

| Lead | Outcome |
|---|---|
| Without `genesis.toml` any trace key is accepted, and `--history` is ignored | Reproduced and [fixed](bug-unpinned-traces-valid.md) |
| An offline run races with pruning or with a replica that joins, and charges a correct replica | Fixed. A run that is not `valid` starts again if a first segment has changed meanwhile. After three runs, a rejection of such a trace is an error. `test_offline_validation_starts_again_if_a_replica_prunes_meanwhile` covers the pruning; the join has no test |
| A new trace gets a lower segment number than the destroyed one | Reproduced and [fixed](bug-trace-directory-replaced.md) |
| An unmounted trace volume charges its replica | True, since a test asserted it. [Fixed](bug-trace-directory-replaced.md) |
| With a small retention, pruning removes the last durable segment | True by reading. A replica waits until its anchor's synced position has reached the first segment that it keeps. No test |
| Periods are out of time order, and a `valid` one overlaps unchecked events | Reproduced in a unit test, and fixed: the times of a `valid` period exclude those of unchecked events. `KeepsTheTimesOfUncheckedEventsOutOfFullyCheckedPeriods` |
| SIGTERM exits with 1 if the file in `/dev/shm` is gone | [Fixed earlier](bug-unreadable-block.md) |
| That file, left by a killed run as root, stops a start as another user | True by reading, and unchanged. The error names the file, and the run's other files need a new owner too |
| A stopped or removed replica is an open gap while the verdict is `valid` | Reproduced in a unit test, and [fixed](bug-stopped-replica-explains-messages.md) |
| A copied tail can explain an old message of a replica that is not the cited sender | True by reading, and unchanged. The verdict is `partial`, never `valid`, and it is `invalid` if the bundle's checkpoint holds the violation |
| `LemarkQuorumAtRisk` counts connected voters that cannot sign | True. It subtracts `lemark_is_unhealthy_voter`, within one Prometheus job. Tests: `alert_cases.yml` and `test_voter_whose_log_hangs_is_not_healthy` |
| A hung sync of the trace is reported as one of the signer directory | True, because a save can wait for both. The text names both |
| That alert subtracts an unhealthy voter that can still co-sign, and twice one that is disconnected from its leader | True. The first is [fixed](bug-reported-margin.md). The gauge omits a disconnected voter; that has no test |
| A checkpoint that is lost after a violation, but before the next pruning, leaves a permit without that violation | True by reading. A replica saves the permit of a violation at once |
| A false `load_earlier_recovery` that is replayed first gets the correct replicas charged | True. The disagreement is unattributed: `RefusesAnEarlierRecoveryThatAnotherReplicaLacks` |
| `lemarkd check` accepts an unmounted trace volume | True. It refuses it, as the start does |
| `lag_seconds` reached 27 s while a site's power was off for 25 s | Refuted. With two of seven replicas paused for 25 s under load, the lag was at most 1 s at first and 0.07 s later, and the certified index advanced throughout. It was 25 s only while the returning replicas' old events were read |
| Trace checks miss omitted syncs | True, and no bug of the product, which omits none that is known. No trace can show one: a sync that the code omits and reports leaves the same events. The specification says so, and the simulator [finds both](planted-bugs.md) |
| The offline verdict called one of three rolled-back replicas valid, in an `invalid` run | Not isolated. It matches the known issue that a second bad replica can go uncharged |
| Reused replica IDs are outside the specification and the simulator | True, and unchanged. The validator's false charge is [fixed](bug-validator-history-outdated.md) |
| Python prints COMPLETE without a statement's period | Fixed: `test_python_prints_the_period_of_a_statement` |
| Python refuses files over 512 MiB | True by reading, and unchanged. It is an error, and no verdict |
| No warning if `statement export --to` is in the future | Fixed earlier: `test_owner_is_warned_of_an_end_time_in_the_future` |
| Evidence with links of two lost configuration changes is refused | Fixed earlier: `test_evidence_of_a_kept_transfer_verifies_despite_discarded_links` |

After changes of the protocol had shifted its simulated runs, `RejectsEditedArgumentsUnlessTheResultIsAnotherLegalRun` edited the digest of a snapshot that only one event attests. No trace can contradict that digest, so the test exempts exactly this case.

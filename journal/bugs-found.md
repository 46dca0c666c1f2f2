# Bugs found

Each bug in the product, with what found it. Seeds are specific to the commit on which they failed, so a scenario is named
where one now covers the bug.

| Bug | Effect | Found by | Fix |
|---|---|---|---|
| A received message raised the Lamport time without an event, so later messages cited an event that did not exist | Every real trace was invalid | The validator, on the first simulated run | The observed time is kept apart from the stamp |
| `load_configuration` followed the restore of a snapshot | Every restart from a snapshot halted | The in-process check, in simulation | The order is reversed |
| Status by reference used the retained entry, although `created_at` preceded the window | A committed transfer read as `pending` once its reference was reused (P4) | `PromiseChecker`, 1 seed in 7,000 | Such a query goes to history |
| A leader that had just stepped down sent a divergence without its proof | A correct replica was reported for a bad signature | The rule that no correct message is rejected, 2 seeds in 6,000 | Any replica adds the proof, and the follower requires a source of its own term |
| The leader extrapolated its followers' clocks from its monotonic clock without limit | One clock jump put ledger time ahead of every wall clock, and commits stopped until real time caught up | A 7 s progress limit, 1 seed in 4,000. The 60 s limit had hidden it, since jumps were under 60 s | Reports expire after two election timeouts. Scenario `leader_monotonic_clock_does_not_advance_ledger_time`. Jumps now reach 10 days |
| A damaged history segment was checked again on every failed read, which starved the check of its damaged successor | The repair, which needs the successor, never finished | The progress check, 12 seeds in 4,000, once each replica had to serve its share of old receipts | A damaged segment is not a suspect again |
| Repair gave a round to every damaged segment, even one whose successor was damaged too | Ten adjacent segments were not repaired in 30 s | The progress check, 1 seed in 4,000 | Only the newest of adjacent ranges gets a turn |
| Damaged segments were found one at a time, each after the archiver's backoff of up to 8 s | A replica could not serve old receipts for over 30 s | The progress check, 6 seeds in 14,000 | Finding damage counts as progress, the successor is checked next, and a suspect limits the backoff |
| Sources archived their logs past a snapshot during its transfer | The replica installed one snapshot after another and never caught up | The progress check, 1 seed in 4,000 | Frames also come from history. Scenario `frames_after_snapshot_come_from_archived_history` |
| Both copies of a signer slot were in one 4 KiB block | Losing that block silently restored the previous vote and mark | The validator's `restart` rule, after two corrupt bytes in one slot | Each copy has its own block |
| A repeated snapshot request moved the lease to a later snapshot | Correct chunk requests were rejected | The rule that no correct message is rejected, 1 seed in 4,000 | An unknown piece ends the transfer |
| Log replay caught every error of a commit as an invalid certificate, also a full disk while it built a snapshot | The replica ran on with a half-built snapshot, and halted later because its state differed from the majority's | The rule that no replica stops without a disk fault, 1 seed in 40,000 | Only the certificate's verification is caught. Scenario `full_disk_during_replay_stops_replica` |
| A leader with a corrupt frame in the unsealed part of its log kept leading | A follower that needed the frame never caught up | The progress check, 1 seed in 25,000 | The leader hands over. Scenario `leader_with_corrupt_frame_hands_over` |
| A voter held the uncommitted promotion of a learner, and that learner alone held a later term | Nobody could win an election until a further voter returned, although majorities of both voter sets were up | The progress check, 1 seed in the run of 100,000 | Without a leader, a follower fetches the log of a learner that is ahead. Scenario `learner_with_latest_log_does_not_block_election`. |
| The validator rebuilt lost trace tails in an order that no real run had | False alarms in 1% of seeds, on read barriers and late certificates | Simulated power loss on several hosts at once | Commit 966781c |
| The spec kept only a peer's first answer to a read barrier, but a peer can lose power and answer again with a lower checkpoint | A false alarm on `confirm_barrier` | Seed 84194 | Commit 913ed0b |
| A candidate that had only a snapshot, and so no certificate, chose an anchor below its pruned tree and sent no proof | A correct replica was reported for a bad signature | Seed 64818 | The anchor is never below the commit index. Scenario `candidate_with_only_a_snapshot_sends_valid_evidence` |
| Fetching a learner's log, an earlier fix, failed if every voter's log diverged from it | No election until a further voter returned | Reasoning, then a scenario that timed out | The learner drops its own entries above its mark when a candidate needs its vote, and nobody fetches from it. Scenario `learner_that_diverges_from_every_voter_does_not_block_election` |
| A voter ignored a successor's vote request that overtook the leader's handover message | The handover could take one more heartbeat interval | Counting the messages of a handover | The voter keeps the request. Scenario `vote_request_that_overtakes_handover_is_answered` |
| A read barrier trusted a bare majority, which can share only a lying replica with a certificate's signers. The command line and a restarted gateway sent no `min_commit_index` | A stale read after a receipt (P3) | The attack `randomize_fields`, 4 seeds in 250 | [read-freshness.md](read-freshness.md). Scenario `false_barrier_reply_causes_no_stale_read`, attack `understate_cosignatures`, `test_read_freshness.py` |
| Followers kept a leader that sent heartbeats but ignored or refused clients, or held ledger time back | Nothing settled | Review; the last variant while designing the fix | [leader-replacement.md](leader-replacement.md). Attacks `ignore_clients`, `refuse_clients`, `freeze_ledger_time` |
| Nothing limited a peer's messages, and those on the control connection run first | A flooding peer could take the whole replica thread | Review | `PeerThrottle`. Attacks `flood_with_forgeries`, `flood_with_requests` |
| A client asked a follower only once about a permanent refusal, and then believed the leader | A transfer failed with a false `permission_denied` | `refuse_clients` on real processes, before the feature was merged | A permanent refusal counts only on a forwarding stream |
| Every replica replaced `history.txt` on the signer lane at a change of configuration | Commits waited for a rename and a directory sync on a majority | Searching for the cause of a stall, see [reconfiguration.md](reconfiguration.md) | It runs on the maintenance lane. Scenario `saving_the_configuration_history_delays_no_commit` |
| Without a leader, a follower whose source was its former relay subscribed again without a delay | A loop of subscriptions at the speed of the network, which the new throttle took for a flood | The rule that no correct replica is throttled, seeds 7326 and 69262 | Only the move from a live relay to the leader is immediate. Scenario `refused_subscription_to_former_relay_is_not_repeated_at_once` |
| A leader counted the time that a sync's completion waited for the replica thread as a stall of its disk | Ten handovers in 14 s under overload | Seven replicas on two cores, offered 40,000/s | The job itself ends the stall. Scenario `late_completion_of_sync_causes_no_handover` |
| The repair of a damaged run waited for an announcement, although no snapshot was certified yet | The replica stayed behind while the ledger was idle | The progress check, seed 8291 at d845aeb | Commit 8ee3ae4 |
| An uncommitted frame reused a reference just after its window, and replaced the record that status queries read | A committed transfer read as `pending` until that frame committed (P4) | `PromiseChecker`, seed 88301 at 5c6dbcf | The committed record has precedence. Test `UncommittedReuseDoesNotHideTheCommittedOriginal` |
| The validator bounded the votes in a lost trace tail by the term of the restored signer state, which can be lower | A false alarm, after a power loss and a lost signer during a candidacy | Seed 76181 at 5c6dbcf | Such votes are bounded by their ballot's checkpoint instead (`spec/gaps.m`) |
| A handover to a follower a million entries behind paused writes until it timed out | 0.6 s without writes per attempt | Seven machines at 200,000/s | It is refused at once. Scenario `leadership_transfer_to_lagging_follower_is_refused_at_once` |
| Entries below the snapshot that were not yet sealed were in no archive, and the log lacked the frontier at their start | A replica that had lost its history directory could rebuild nothing until a peer ran | The S3 test, when a snapshot happened to follow its last batch | The last archived segment gives the frontier. Test `test_history_is_rebuilt_from_archives_and_the_log_without_a_peer` |
| With all replicas down, Read calls failed at once and were retried, so the client's completion queue was never empty, and gRPC polls sockets only for an empty queue | A loaded client got no receipt until its reads timed out, although the cluster was back | Power loss on seven machines at 200,000/s. The first fix, fairness between timers and completions, was needed but not the cause | The loop polls every 5 ms, and one query probes an unreachable replica |
| After a real violation, offline validation rejected the first events of a replica that joined later, before it had read the events that they cite | Five correct replicas were charged besides the adversary's two | A fault run of 30 minutes with the adversary and replacements, seed 52 at fe7d1da | Wall times ordered that choice (8b4a67b), which a wrong clock could mislead. Now [citations decide](violation-attribution.md) |
| Lamport times decided which events of a silent replica were late, although a restart resets them and a bad replica can raise them to 2^62 | The live validator charged correct replicas, or excused a violation | Reading the code after seed 52; `attribution_test.cc` and `delivery_test.cc` | Polls decide it |
| A citation of a wholly lost process was judged when its sender's queue was full | A correct sender was charged in a long offline run | Reading the code; `attribution_test.cc` | It counts as lost |
| A seal failed on a full disk, and a snapshot then dropped that segment, but not the error | The replica reported itself unhealthy until the next segment closed | Seed 479, once log segments were staggered; `snapshot_clears_a_sealing_error` | The error ends with the segment |
| The decoder of a frame's results had its own copy of the highest outcome, and refused the new AG03 | History that held such a rejection could not have been rebuilt from its frames | Reading the diff, before any run met it; `ResultsRoundTripAtTheirLimits` | One constant, `max_outcome` |
| A follower that stopped storing frames for lack of space fell behind, and fetched snapshots into its reserve | It exited, and did so at every start, so it could not archive to free the space | Seven machines at 200,000/s, on disks of 8 GB; `snapshot_is_not_fetched_into_the_reserve` | No transfer starts or continues at the reserve |
| A leader that lacked old entries promoted a learner before its backfill, although other voters had them | A series of replacements could have removed every copy outside the archives | Seven machines at 200,000/s; `learner_is_promoted_only_after_backfill` | It waits if any voter that responds has the whole history |

Seeds 8291, 17935 and 25945 at d845aeb all pass with the change of 8ee3ae4 applied, but the log of 17935 shows another cause ([duplicate-window.md](duplicate-window.md#repair)). Stopping the
replica after 20 election timeouts also made two of them pass (0239872), and was reverted, since a replica should repair a run without a restart.

The distrust of a correct leader under overload is in [overload-elections.md](overload-elections.md).

## Mistakes in the simulator

- It first required every status to be as recent as the latest receipt. A final status needs no barrier, so 60% of seeds failed.
- It counted a replica with unused signer state as part of a healthy majority. Once a certificate exists, such a replica
  needs a majority of the others, by design.
- It considered a replica repaired once it had co-signed again. A corrupt snapshot piece can be found much later.

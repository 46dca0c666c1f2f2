# Asking every voter before a new connection counts

## Problem

On 1.2.0, four of seven replicas committed 40 transfers, all lost power, two were reverted, and all seven started. The two and the three lagging ones won the election
if the other two started 2 s later. One replica that was reverted with its memory sufficed too.

## Options

| Option | Result |
|---|---|
| A nonce entry after every start | A bare majority could not resume after kills |
| One gate per replica, closed at each new connection | Any peer could stall commits by reconnecting |
| Asking only after a start without a volatile record | A memory snapshot restores that record |
| One gate per connection, at every start (chosen) | A failover opens no connection, so it does not wait. A bare majority resumes 4.8 s later |

`src/protocol/checkpoint_survey.h` has the rule. It differs from the first design in these points:

- The timeout runs from each peer's first reply. From the start, it would have expired on reverted replicas that start early.
- A majority of other voters that stayed connected also ends the wait. Otherwise each step of a rolling restart takes 4.8 s while one replica is down.
- An unconfirmed replica does not count its own connections as having stayed. Four rebooted replicas would otherwise accept a fifth at once.
- A peer's reply holds a replica back only once until it has a connected majority again. Otherwise a false reply and reconnections stop the ledger for good.
- A certificate precedes each reply. A replica whose log has passed it with other entries neither co-signs nor stands.
- Release 1.2.0 is asked with a pre-vote for term 0. Its reply has no mark, so without a leader it counts only once it repeats.

## Evidence

`survey_scenarios.cc` reverts one to three of four signers, with and without the volatile record, in all six orders of the three groups and at random times.
`test_reverted_replicas.py` runs 12 of those cases on processes, and `tests/upgrade/test_reverted_machine.py` three beside 1.2.0.
No test resumes a running process from a memory image: they restore the volatile record and start a new process.

## Long replays

The replay runs in the constructor of `Replica`, before the transport connects. So a replica that kept the entries looked crashed until it had finished, and the others resumed without it after 4.8 s.

| Option | Result |
|---|---|
| Replay in slices, between messages | Every handler would have to be correct for a half-restored ledger, and the snapshot's load would still block |
| Send the last certificate of the stored log first | It proves itself, and so needs no limit. But a receipt can be issued before any holder has stored its certificate |
| Wait for every connected peer | A restart would always wait for its slowest replica |
| A thread repeats the signer's mark until the start ends (chosen) | Only logs that are behind the mark wait, and only where a majority has not stayed connected |

A mark has no proof, so a bad replica can feign a replay. It then delays the return of a lost majority by 10 minutes instead of 4.8 s, once. The other replicas' logs name it, and stopping it ends the wait after 9.6 s.
Without a limit it could stop the ledger for good. A replay covers the log since the last snapshot, which takes seconds with the default interval.

A mark has no root either. A leader that was reverted with its memory could pass it with other entries of the same term, so a log of that term counts only if the replica's own mark or commit had reached the claim.

## Certificates of clients

A tester (a model) sent a client's certificate to the reverted replicas during their wait. `ForkMonitor` dropped it as ahead of the commit, and the receipts were lost. It is now searched for a forgotten co-signature, like a peer's.
It causes no commit, because the trace would have to cite its sender. The C++ witness in `test_forks.py` then prevented the fork that it should report, so that test now pauses it.

## Changed tests

| Test | Change | Reason |
|---|---|---|
| `reverted_leader_does_not_lead_its_term_again`, `candidate_with_only_a_snapshot_sends_valid_evidence` | Wait 5 s in the setup | The candidate is behind a reply, and must stand for the test to check anything |
| `vote_survives_power_loss` | Peers report empty logs | The survey hid the mutant `votes_twice` |
| `only_member_resumes_ledger_with_two_slow_voters` | Converges before the crash | It elects r0, which had the longest log only by chance |
| `overload_keeps_goodput_and_spares_small_member` | Checks latency before goodput | Its mutant can break both, and expects the former |
| Mutant `log_file_is_not_synced` | Uses a power loss of all replicas. A scenario's mutant may cause several failures, which must all match | One power loss kept the unsynced data by chance |
| Mutant `barrier_reply_differs_from_step` | `diverges_earlier` | A legal step of another replica differed first |
| The simulated network | Survey packets have their own random source | So that they do not change the history of existing seeds |

With the shared source, seed 4 of the overload scenario failed: the small member waited 674 ms, against a limit of 640. With abandoned attempts and changing origins, 5 of 12 seeds failed that way, and 1 of 12 with the survey
switched off. The survey sends nothing during that load. So that scenario is close to the known issue of small members under overload.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### New connections

Several replicas can be reverted at once, or with their memory. Each then needs new connections. So a new connection carries no vote, co-signature or barrier reply
until the replica has asked its peers for their last checkpoints:

| The wait ends with | As after | Takes |
|---|---|---|
| Replies of a majority that has stayed connected | A peer's restart | One round trip. The other connections stay in use |
| Replies of a majority of other voters, which have stayed connected to each other | Its own restart | A heartbeat interval or two |
| Replies of all voters | A restart of all | The same, from the last start |
| 16 election timeouts (4.8 s) since that peer's first reply | The return of a majority, while a voter stays down | 4.8 s |

Except in the first case, the replica then supports no log that is behind a reply, for 16 election timeouts. A failover opens no connection, and so does not wait.
A replica whose start takes over two election timeouts repeats its mark while it replays its log. Each repetition counts like such a reply for 32 election timeouts, up to 2,048 in total (10 minutes).
A reverted replica that finds a forgotten co-signature in the certificate of a peer or a client is `recovering`. A running client sends its latest to one replica per second, in turn.
No receipt is lost if a replica that kept the entries starts and is elected within these times. The [trust model](../docs/trust-model.md#limits-that-no-design-removes) has the rest.

# Review of the tests that changed before release 1.3.0

A model that wrote none of the changes reviewed them up to `29f6e122`. Another made the remedies, which nobody has reviewed yet.

## Weaker

| Finding | Remedy |
|---|---|
| `ledger_model.cc` bounded execution only by the expiry horizon, which is the lower one | Execution is bounded by the final horizon again, and `expired` by the expiry horizon |
| `test_queued_files.py` no longer reran a paused open row repeatedly, or without the mode | It does both before the resumption, and checks that nothing is paid |
| `test_status_after_late_activation.py` never saw `EXPIRED` for a transfer that the outage expires | A second test has a real outage of a few seconds, and requires `EXPIRED` before and after a later use |
| `test_late_time_reset.py` and `reset_that_commits_late_revives_no_expired_transfer` use keys that are five days old, so they missed a horizon that is lowered only to the proposed time | All three tests also have a transfer from shortly before that time. It must not be `expired`, and must settle after the reset |
| `test_payload_check.py` dropped the comparison of `get_payload` with the payload | Restored |

## Other findings

- `disaster.cc` accepts the replica's refusal of a cursor instead of the codec's.
- A unit test replaces seed 15086.
- All other changes are as strict as before.

## Changed since, and not reviewed

`test_gateway_reports.py` and `test_java_client.py` expected 404 for a reference that is no UUID, without `created_at`. That claimed that no payment had settled, although a reuse hides an earlier one.
They now expect 409 there, and 404 with `created_at` or a UUID. A search of earlier uses by the replica would give the creditor a definite answer. It needs a new kind of status query in the answer checks and the clients, and was not built.

## From `29f6e122` to `f6dc81c4`

Models that wrote none of these changes reviewed them, and found three weaker and all others as strict as before. Another model made the remedies, which nobody has reviewed yet.

| Finding | Remedy |
|---|---|
| `batch_test.cc` checked outcome 255 instead of the first unused one | It checks 24 and 255 |
| `test_shared_balance_reads.py` disabled `CallPair`, which is the default path | It runs both ways. In the paired case, the transfers lie between the two calls. Both cases fail if `confirm_balance` keeps outdated balances |
| The mutant `batch_sender` no longer removed the check of a batch's key, which has moved to `find_batch_error` | The mutant `batch_key` removes it there, and a new test of `test_member_isolation.py` detects that |

That test first compared the error's message, and passed with the mutant: execution refuses the batch too, and `DenialCheck` gives both refusals the same text. It now requires that no log holds the batch.

`test_a_peer_that_floods_the_leader_is_throttled` needed over 66,000 cheap requests a second, and timed out on a loaded host. It now floods with snapshot requests, of which 400 a second exceed a peer's share.
The simulator runs both floods, and the fault tests draw the same attacks as before.

## After `f6dc81c4`

Another model read these changes, and ran nothing. It found the remedies above, and the 409 of the gateway's tests, as strict as before. These are weaker, and have no remedy:

| Test | What it no longer checks |
|---|---|
| `BacklogUsesCapacityWithBoundedLatency`, `OriginWithALongLatencyKeepsAShareOfTheLedger` | A queueing delay of 50 ms above 50 MB/s. [The design](where-the-time-goes.md#the-origins-window-limits-the-capacity) now allows 100 |
| `test_a_peer_that_floods_the_leader_is_throttled` | Cheap requests, on real processes. The simulator still does |
| `ClientsAvoidAReplicaForAsLongAsItExecutesFramesLate` | A departure within 260 ms. It is now 560, by design |
| The returns' integration tests | A message that names only a UETR, since their messages gained `OrgnlInstrId` |

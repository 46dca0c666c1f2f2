# Leads about the clients and the request path

Independent testers (models) of the clients and of recorded runs read these in the code of release 1.1.0, and did not show them.

| Lead | State |
|---|---|
| A slow client clock, or a changed window in `submit` and the gateway, pays a UUID twice | Fixed with [bug-used-uuid-pays-again](bug-used-uuid-pays-again.md) |
| The C++ client reports its own attempt as a replay, or `overloaded` after an attempt | Fixed with [bug-payment-missing-from-report](bug-payment-missing-from-report.md) |
| An only submission is a replay after a snapshot or an `in_future` result | Fixed with [bug-stream-order](bug-stream-order.md) |
| `watch_transfers(None)` fixes its start late | Fixed with [bug-python-feed-start](bug-python-feed-start.md) |
| `watch` syncs its cursor and not its output | Fixed with [bug-watch-output-not-synced](bug-watch-output-not-synced.md) |
| A `created_at` after the year 9999 fails a whole batch; unpacked `reference_checks` are refused | By reading, `validate_time` and `merge_reference_checks` handle both |
| A conflicting status query verifies governance receipts each time | By reading, `WindowHistory` verifies each link once |
| A status query halts a replica during a reset of ledger time | By reading, `Queries::search_history` fails the query if the horizon has fallen |
| An error skips the second check of a replaced key | Reproduced, and fixed with [bug-lagging-replica-refusals](bug-lagging-replica-refusals.md) |
| `~Client` does not return if a callback resubmits without end | Reproduced, and fixed with [bug-client-destructor-retries](bug-client-destructor-retries.md) |
| Each stage of a call gets a new `timeout` | Reproduced, and open: `tests/known_issues/test_client_limits.py`. It gives no wrong answer, and one deadline for all stages would fail long lists that make progress |
| A running gateway ignores a recovery that was prepared again for the same replicas | Reproduced, and fixed with [bug-recovery-prepared-again](bug-recovery-prepared-again.md) |
| `send_ordered_call` passes on a lookup's `overloaded` for a transfer that may have executed | Refuted by reading: a call whose transfer has been sent gets there only through `continue_call`, which turns that error into `unavailable`. `RefusedRetryTest.FullQueueLeavesTheOutcomeUnknown` tests that conversion |
| A Python resubmission of 10,000 transfers, or of 400 old UUIDs, times out completely | Both finish with a `timeout` of 5 s while replicas hold the entries. With slow archives it was reproduced, and fixed with [bug-python-slow-lookups](bug-python-slow-lookups.md) |
| A command with only `genesis.toml` fails while the founding replicas are down; the C++ client selects a backfilling origin | Reproduced, the second only in a unit test, and open: `tests/known_issues/test_client_limits.py` |
| A lookup is queued under the member that it names; all parties share the limit on waiting reads | Reproduced, and fixed with [bug-one-party-displaces-reads](bug-one-party-displaces-reads.md) |
| The client port accepts TLS 1.2 | Fixed with [bug-client-port-accepts-old-tls](bug-client-port-accepts-old-tls.md) |
| A peer's copy of a batch that is still queued goes to the next leader; an executed batch is "cancelled before it was ordered" | By reading, fixed with [bug-abandoned-batches](bug-abandoned-batches.md): a copy names its leader from its arrival on, and only a batch that was never sent gets that text |
| An origin that is one snapshot ahead of the leader answers `is_lookup_stale` for a batch that still executes | True by reading, and no wrong answer. The error is retryable and denies no execution, and the repeated check or attempt finds the entry |
| A UUID with a `created_at` before its paid use is a replay in `submit`, and `expired` as a status | Intended. That `created_at` has no entry, and a later use must not change a final status. No resend of the UUID pays |

# Review of the tests that changed with the data path

A model reviewed the changes of existing tests in 32137919..5f2917ec, from reading alone. It wrote none of them, and built and ran no test.
`tests/fault` is unchanged, and no seed count fell. The remedies are proposals, and [some are applied](#applied-remedies).

## Weaker

Worst first.

| Change | What is no longer checked | Remedy |
|---|---|---|
| The `payments` fixture of `test_payload_check.py` dates its transfers 5 s ahead | A wrong agent in a transfer with the current time, just after a change of BICs. It now gets `incomplete` instead of `mismatch`, even if it was never queued. That is [documented](liquidity-queue.md#readers-that-overlooked-the-wait), but the fixture avoids it. The sender chooses `created_at`, so backdating gets that verdict for a whole duplicate window | Restore the fixture, and let the verifiers tell whether a transfer was queued. Until then, keep the old input as an expected failure with a row in the known issues |
| `require_normal_service` counts new pauses instead of refusals | `StreamAdmission` still refuses by age while `oldest_fraction_` is below 1, without a new pause. No scenario reads `request_refused_for_overload` | Require that both counters stay constant |
| `BoundsTheWaitAtFullRateAndEndsWithTheOverload` | Its tickets arrive when they are read, so the bound omits the pause, which grows without limit in this workload. The test then discards the unread input, and waits 700 ms instead of 500. Only the scenarios' 750 ms include the pause | Record arrival times, and refuse through `StreamAdmission`. Bound the whole wait, and restore 500 ms or state the new bound in the docs |
| `test_bucket_replica.py` and `test_ids_across_recovery.py` are deleted | Neither is fixed. Both are limits in `trust-model.md` now, and their arguments hold. The new tests check other properties: a failback is refused, and the retry pays once | Acceptable as a changed promise. Do not count them as fixes |
| `test_paid_resend_is_committed_on_its_host_after_an_expired_attempt` is deleted | Its sequence: an expired original, an expired resend, the paid original, and the resend with another expired time. Its two deleted neighbors with expired resends have one successor, which asks neither another host nor with `--date` | Restore the sequence with AM05, `expired` and one payment. Add the other host and `--date` |
| `LedgerModel` exempts final leaves from P7 | The exemption covers every later leaf of a reference that has opened, except a duplicate. `QueueClient` counts the final leaves only of its own payments | Also require `earlier_entries.size() == 1` |
| Unknown values are 255 or 99: `leaf_has_unknown_kind`, `leaf_has_unknown_outcome`, `BatchTest.EnforcesLimits` and `test_unsupported_rules_version_is_refused` | They were the first invalid values, so an off-by-one limit now passes. For kinds and outcomes, only C++ keeps the boundary | Use the maximum plus one |
| Requests of the `controlled_*` scenarios have a fixed network delay | Order within a stream needs no constant delay. The author also calls `controlled_overload_spares_small_member` [marginal](paused-streams.md#the-design), and it has two seeds | Draw the delay, keep each stream's order, and add seeds |

## Applied remedies

Another model applied these afterwards.

| Remedy | Result |
|---|---|
| The `payments` fixture | Restored. A final leaf always has a salt, so the three verifiers are exact again for a leaf without one, and for BICs of rules version 1. A transfer in a batch of several has a salt too, so a sender can still get `incomplete`. That is a known issue with an expected failure. An exact rule needs a mark that no plain leaf has |
| Expired resends | `test_expired_resend_of_a_paid_original_stays_expired_on_every_host`. With `--date` the status is `unknown`, since `expired` needs a `created_at` |
| P7 in `LedgerModel` | It requires exactly one earlier entry |
| Unknown values | The maximum plus one, also in `test_unimplemented_rules_version_is_not_activated` |
| `__FAST_MATH__` | It is an `#error` |

Not applied: the three that concern paused streams (`require_normal_service`, `BoundsTheWaitAtFullRateAndEndsWithTheOverload` and the fixed network delay), and the comparison with the scalar product.

## Documented changes of behaviour

| Change | Verdict |
|---|---|
| A later message that matches a flagged one gets AM05 or a replay: `test_resend_answers.py`, `test_held_references.py`, `test_refusal_of_flagged_rerun.py`, `test_resend_with_several_creditors.py`, `test_resend_beside_refused_transaction.py`, `test_resends_of_release.py`, `resend_rules_test.cc` | Follows [order-independent matching](order-independent-matching.md). Stricter about double payments. Inputs that paid before remain, with the refusal asserted |
| An expired resend gets AM05, and stays `expired` | Follows the same entry, apart from the deleted cases above |
| A flagged resend beside a copy with its `InstrId` gets AM05 | Follows [held-references](held-references.md). It still pays once |
| `test_unrecorded_transactions.py` is deleted | The second case is fixed and tested. The first is a documented limit, with a test of its confirmation |
| `test_lost_ranges.py` and `test_key_import.py` run `reconcile` first. `test_hold_in_lost_range.py` and `test_uuid_in_lost_range.py` are deleted | Follows [lost ranges](../docs/history.md#lost-ranges). Both old inputs are in regular tests. Without `reconcile`, the tests of second payments would pass for the wrong reason |
| The expected failure with a future `--ledger-time` is deleted, and `test_a_recovery_whose_resume_time_is_in_the_future_settles_transfers` uses a fake clock | Governors [refuse that time](finality-across-recovery.md#the-time-of-a-recovery), which is tested. The lead of one hour is unchanged |
| `SpreadsRetriesAtTheRateOfTheQueue` and the bounds of retry delays are deleted | The delay is a constant 100 ms |
| New ledgers have rules version 2, and the model's feed omits events | Follows the [liquidity queue](liquidity-queue.md) |

## As strict, or stricter

| Change | Verdict |
|---|---|
| `limited_link.py` proxies both kinds of connection, and delays only limited directions | As strict. One connection now carries both directions, and each message still passes each limit once. The old reverse direction carried only handshakes and keepalives |
| `slow_disks_cause_no_refusal` and `require_controlled_surge` count pauses | As strict. Admission refuses nothing before a first pause, and the 750 ms include the pause |
| `AdmitsOlderRequestsFirst` moved to `StreamAdmissionTest` | As strict: under 300 newer against over 1,500 oldest requests, instead of 2,000 against 7,500. It tests only requests that have waited |
| The other tests of `AdmissionControllerTest` count pauses | As strict, with equal loads |
| `history_scenarios.cc` shares the body of `backfill_rejects_edited_frames`. `stream_position_scenarios.cc` has only additions | As strict |
| `recovery_scenarios.cc` has the small segment and a third seed. `slow_link_scenarios.cc` has 10 s of prompt commits | Stricter, as the [previous review](changed-tests-of-flow-control.md) asked |
| Its other remedies: the 35 s faults, the 15 s of two slow sites, 256 kbit/s, the 5 s without a history file, the 1 s of name resolution, the control case of the revoked import, the UUID in lost history, and the confirmations of `resend_scenarios.py` | Stricter |
| `generated_history_test.cc`, `test_expiry_of_lost_clock_step.py`, `test_member_isolation.py`, `PromiseChecker`, `LeafTest` and `FrameTest` | Stricter or as strict |
| The patterns of a mutant and a hook, `CredentialsTest`, and the other helpers | As strict |

## The field multiplication with fused multiply-adds

The same model read a8e85227, and found no wrong product. A Python model of the instructions gave the right product for 30,000 pairs of extreme and random factors, each rounded up, down and to nearest.

| Question | Result |
|---|---|
| Factors | The operator accepts only bound 1, so limbs are below 2^51 + 2^18. Each factor comes from `carry_limbs`, `unpack_words` or the constant 2 d |
| Exactness | Only the first multiply-add rounds. The low part is strictly between -2^51 and 2^51, and the high part is below 2^51 + 2^19 |
| Result | With 78 p, each limb is above 0 and below 250 times `limb_unit`. The declared bound is 251 |
| Rounding mode | Irrelevant. No value is subnormal, and a negative zero changes no sum |
| Compiler flags | There is no separate multiplication to contract. The build sets no `-ffast-math`, but does not refuse it either: add an `#error` for `__FAST_MATH__` |
| CPU test | It requires AVX2 and FMA, as the target attribute does |
| Tests | They reach the operator only through points. Add a comparison with the scalar product for limbs of 0 and `limb_unit` - 1 |

## After the removal of paused streams

[Their removal](three-sites.md#overload) restored the earlier admission tests and `controlled_*` scenarios, so the rows about those no longer apply.
`BacklogUsesCapacityWithBoundedLatency` follows the [origin's larger window](three-sites.md#the-origins-window), with 70 ms instead of 45.

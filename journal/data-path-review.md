# Review of origins, shared blocks and shared co-signatures

A model that had written none of this code read it for broken promises. Each scenario below failed before its fix.

| Defect | Fix | Scenario |
|---|---|---|
| A follower kept co-signatures by checkpoint ID. After an equivocation and a truncation, it committed on a mixture of both branches' signatures (P2) | A set belongs to one root | `cosignatures_of_two_branches_form_no_certificate` |
| An equivocating leader could make correct co-signers throttle one another | A failure pauses that peer's co-signatures for a heartbeat interval | `cosigner_of_other_branch_is_not_throttled` |
| An origin's block without batches entered a frame, which followers refused | The leader refuses the group | `block_without_batches_enters_no_frame` |
| Cancelled batches restarted the complaint timer, so a censoring leader stayed | The oldest batch stays while its leader is timed | `leader_that_ignores_cancelled_batches_is_replaced` |
| After a snapshot, an origin resent the batches that it covered at one per 900 ms | It sends all again | `origin_answers_batches_that_snapshot_covers` |
| The memory limit applied on arrival, so queued blocks could decompress without bound | It also applies before each verification | `queued_blocks_count_toward_memory_limit` |
| An origin's queue of useless blocks kept a follower from requesting a withheld one | Unused blocks end the wait | `unverified_blocks_delay_request_only_briefly` |
| A backlogged follower dropped the block that it had requested | Replies are exempt from the lower limit | `backlogged_follower_accepts_requested_block` |
| Invalid blocks, and malformed, stale or unauthorized groups, cost their sender almost nothing | A pause, and a charge to the allowance | `invalid_block_suspends_verification_for_its_sender`, `origin_of_dropped_groups_is_throttled` |
| A peer could replay through every follower, at the cost of their allowances | One batch per 600 ms and peer | `follower_passes_on_few_batches_of_peer` |

Input also never reset the HTTP/2 keepalive count, so every connection closed after three intervals: 3 s in the client library.

## Backlogs

With 2 ms per signature, a replica verifies 500 transfers a second. An origin does not pay for its own batches, so the cluster can exceed that.
These are the simulated receipts per second while a backlog drains, with clients that resubmit every 300 ms and poll every 500 ms:

| After | Same origin | Random origins |
|---|---|---|
| A tenfold burst of 2 s | 666 | 285 |
| A leader kill under overload | 537 | 381 |
| An outage of 7 s | 504 | 322 |

The first fix for the withheld block requested every block that was still unverified after 80 ms. That was a feedback loop: a slow pool got each block
twice, and the burst drained at 356 a second.

## Open

- A batch that several origins send at once is verified and stored for each, which explains the second column. The leader would have to drop copies before it verifies them.
- Skipped bytes are charged to the origin, not the member. One member's expired or repeated batches slow that origin to 8 MiB of them a second.
- An origin that delivers one block every 150 ms and withholds the others never counts as silent, and adds a round trip to their frames.
- A follower counts a frame whose blocks wait for its own pool as a stall of its source.
- The complaint timer restarts with each ordered batch. A leader that looks busy and orders each origin's oldest batch every 19 s stays.

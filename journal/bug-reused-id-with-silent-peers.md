# The live validator charged the new holder of a replica ID while its peers were silent

**Found by** an independent tester (a model) of the [earlier fix](bug-reused-id-inherits-charge.md).

**How it showed.** The validator missed a process of r0, whose ID then passed on. It started while only the new r0 ran. When the peers started, their citations of the missed process were charged to the new r0.

**Cause.** The new holder's stream waited for `has_checked_through`, which counts a silent stream as checked. So the ID passed on before any citation was known.
That check also ignored the events of the last 5 s, which are all events of a validator that has just started.

**Fix.** The stream also waits until each remaining peer of the earlier holder has completed a poll after the removal, and the events of those polls are replayed. No check is relaxed.
Those peers have joined before the new holder, so two new holders never wait for each other.

**Rejected.** Declaring a lost tail whenever a peer is silent makes a correct run `partial` for good, and excuses every later citation of an unknown process.
Excusing only the citations of peers that were unread needs new state in the checkpoint.

**Cost.** If a peer has been down since the removal or since the validator's start, the new holder is checked only once that peer returns or is removed. The verdict is `incomplete` until then.

**Still open.** A removed peer is not awaited, since it may never stream. If only it cites the missed process, and it streams after the ID has passed on, the new holder is still charged.
Only the two rejected options would cover that. `tests/known_issues/test_reused_id_with_removed_peer.py` shows it.

**Tests.** `test_new_holder_is_not_charged_when_its_peers_start_later` fails without the fix. `test_new_holder_is_checked_after_the_removal_of_a_silent_peer` shows that the wait ends.

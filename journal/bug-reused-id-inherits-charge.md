# The live validator charged the new holder of a replica ID with a process of the earlier one

**Found by** an independent tester (a model) of the core, in a run of 13 replacements.

**How it showed.** r0 stopped cleanly, started again while the validator was down, and was replaced. Once a new replica took the ID, the live verdict became `invalid` for good.

**Cause.** The last segment that the validator had read ended with `stopped`, so it took the earlier holder's trace for complete. The peers' traces cited a later process, and the new holder's first complete poll lacked it.

**Fix.** When an ID passes on, each process that is cited and unread counts as a lost window, and the verdict is `partial`. If that process is the new holder's own, its first event replaces the window.
A co-signature that was counted before and is not in the new trace makes the verdict `partial` too.
After a clean stop, the new holder's stream is refused until the other traces are checked, so those citations are known.

**Rejected.** Counting every earlier holder's tail as lost makes each reuse `partial`. So does declaring the loss for any open citation, since a new holder can send messages before its stream opens.

**Cost.** The first events of a new holder can be checked late. A process that no other trace shows stays unknown, as it does without a reuse.

**Test.** `test_new_holder_is_not_charged_with_a_process_of_the_earlier_one`. Both cases with an absent validator fail without the fix. `SilentSignerTest.IsPartialIfAnEarlierHolderOfTheIdMayHaveCosigned` shows the co-signature.

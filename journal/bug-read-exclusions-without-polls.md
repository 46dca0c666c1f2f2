# A balance read kept asking the replica that forged it

**Found** by a [unit test's slow run](credits-and-balances.md#balances): with one forging replica of four, a context that had no status polls needed over a minute for 8 reads.

**Cause.** A read excludes the replicas that have failed it, and forgets them once no healthy replica is left. Without polls none counts as healthy, so it forgot them at once.
The replicas were then taken in turn, and a failed comparison makes four requests. So every pair had the same forging replica, until the timeout.

**Fix.** While no voter is known to be healthy, the exclusions last until all voters are excluded.

**Test.** `ReadTest.ForgedNewerBalanceIsNotConfirmed` takes 0.3 s. Without the fix, a read times out after 30 s.

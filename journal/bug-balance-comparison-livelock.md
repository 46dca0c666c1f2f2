# The balance of a busy account was not read after a short fault

**Found by** an independent tester (a model) in the role of a bank.

**How it showed.** An account received 6,000 transfers a second, and its client reached only one replica for 3 s. The read still failed 27 s later, after downloading about 100 MB, in C++ and in Python.

**Cause.** Two balances are reconciled with at most 16 pages. The second answer was too far from the first, so that failed after about 2 s. The third answer was compared with the second,
which was by then 2 s old and as far behind, and so on.

**Fix.** After a failed comparison of different sequence numbers, the client discards its answers, and compares the next two. Each replica is asked in turn, so two correct ones form a pair within two rounds.
The tester's case takes 6 to 7 s, including the fault, and 9 MB.

**An option that lost.** More pages only move the threshold, and let a bad replica cause more work.

**Cost.** A replica that states a wrong sequence number can cause three more queries per read.

**Tests.** `ReadTest.FailedComparisonIsFollowedByTwoNewBalances`, and `test_python_reads_a_balance_that_outruns_the_comparison` in `tests/integration/test_shared_balance_reads.py`.

# A Python debit overtook the postdated funding of its list

**Found by** the known issues of release 1.3.0.

**How it showed.** A funding that was dated 10 s ahead settled, but the debit after it had already got AM04.

**Cause.** Execution skips only the postdated transfer of a batch. Any other entry of that batch advances the stream, so all later transfers pass.

**Fix.** A transfer that opens or credits one of the member's own accounts, and is over 2.5 s ahead of the client's clock, shares a batch only with fundings of the same time.
That batch has no entry before its time, so its successors are out of order until then. Holding it in the client would have trusted a clock that may be slow.

**Cost.** The rest of the list waits, and times out with the funding if that is further ahead than `timeout`. A host whose clock is slow sends one batch per time of a funding.

**A regression.** The first fix kept splitting batches after the funding's time had come. A tester's list of 12,000 alternating fundings and debits, dated 4 s ahead, took over 40 s instead of 0.8, and another thread's payment timed out.
The queue now forgets a funding's time once it is within those 2.5 s (`test_funding_has_a_batch_of_its_own_only_while_it_is_postdated`).

**What remains.** A client whose clock is over 2.5 s ahead of the ledger can miss such a funding. C++ has [its own fix](bug-postdated-funding-in-chains.md).

**Test.** `test_debit_waits_for_the_postdated_funding_of_its_list` in `tests/integration/test_python_postdated_order.py`.

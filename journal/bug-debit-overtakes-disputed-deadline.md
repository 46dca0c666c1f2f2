# During a clock step, a debit overtook a funding with an expiry

**Found by** a tester (a model).

**How it showed.** While a majority's clocks were an hour ahead, the debit of a gateway array got AM04, and its funding settled 3 s later.

**Cause.** Execution skipped the funding, whose deadline lay between ledger time and `clock_time`. The rest of the batch executed, and advanced the stream.

**Fix.** From format version 5 on, such a batch creates no entry, and is out of order. Holding only the later transfers would not do: an entry of an earlier one advances the stream.

**Cost.** During the step, that client's later payments wait until the clocks agree, the deadline passes or the transfer times out.

**Tests.** `HeldBatchTest`.

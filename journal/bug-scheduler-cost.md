# The scheduler's work grows with the queues that wait

**Found by** a tester (a model), in two forms. With 780,000 queued accounts, any governance change stopped payments for 5 to 17 s. With 4,000 members that each had an open payment, one expiring queue saturated the replica threads for minutes.

**Cause.** A change, a rollback or a restore marked every queue, and a step then executed each head. Each of a run's 64 rounds visited every member.

**Fix.** No result changes, so it needs no format version. The table keeps the members that may take a step, and each member's first expiry. A queue has a copy of its head's amount and creditor, so examining it reads no record.
A rollback marks only the debtors of its movements, and a change only the settlement accounts. Only a change of the members or their suspensions, its rollback and a restore examine all queues, by two account reads each.

**Tests.** `scheduler_cost_test.cc` compares processor times. `generated_queue_test.cc` compares every result with the model, which has no marks.

**Cost.** 40 bytes per queue. The last scan is still linear in the number of queues.

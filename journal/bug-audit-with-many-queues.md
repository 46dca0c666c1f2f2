# The audit is slower than a ledger with many queues

**Found by** a tester (a model). With a payment waiting in each of 50,000 accounts, each checkpoint cost the audit 50 ms.

**Cause.** The execution model examined every queue in every round. That was deliberate: it could not miss a payment as the ledger's marks could.

**Fix.** In the audit, the model skips a queue that has lacked funds until it changes, a credit arrives or the configuration changes. It shares no code with the ledger's marks.
The simulator still examines every queue, and `generated_queue_test.cc` compares the ledger with both modes.

**Test.** `SchedulerCostTest.AuditModelExaminesNoUnaffectedQueue`.

**Cost.** The audit would not notice a missed payment if both implementations forgot the same event. A round still visits each member that has queued a payment.

# Postdated transfers held up a gateway's other payments

**Found by** an independent tester (a model) of a bank's use.

**How it showed.** 20 transfers a second that were dated 45 s ahead delayed every other payment of the gateway by about 25 s.

**Cause.** In the C++ client, a batch that waits for a retry occupies the congestion window. The [earlier fix](bug-python-postdated-transfer.md) covered only Python.

**Fix.** A refused batch whose transfers are all over 5 s ahead of the client's clock counts toward neither the window nor `max_in_flight_bytes`. It is retried every 2 s. `max_queue_bytes` still bounds them.

**Cost.** Such a transfer can settle up to 2 s later.

**Test.** tests/integration/test_postdated_transfers.py.

**In Python,** later calls waited for a transfer that becomes valid within the timeout, since a debit must not overtake its funding. Only a transfer that opens or credits one of the member's own accounts can fund another.
A client that has sent none gives postdated transfers a submitter of their own. The first fix tracked only postdated fundings, and an independent tester (a model) made a postdated debit overtake a current one during an outage. Test: tests/integration/test_python_postdated_order.py.

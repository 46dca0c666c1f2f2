# The C++ library answered a paid transfer with `permission_denied`

**Found by** a tester (a model).

**How it showed.** A transfer settled, its response was lost, and governors suspended the member before the retry. The tester showed it in Python, and read the same in C++.

**Cause.** The ledger refuses a suspended member's batch before it recognises a retry, and the library reported that refusal.

**Fix.** A denied transfer is looked up, and gets its entry if it has one.

**Cost.** One read per denied transfer. A key that was replaced cannot read, so its denial still says nothing about an earlier attempt.

**Tests.** `SubmitTest.DenialOfTheRetryOfAPaidTransferYieldsItsReceipt`, and `test_suspended_member_gets_the_receipts_of_its_repeated_requests`.

**Incomplete at first,** as a reviewer (a model) found. The first denial stopped its chain, and the unsent transfers of a large array got that error without a lookup. They are looked up too now.
The test is `SubmitTest.PaidTransfersOfAChainThatADenialHasStoppedYieldTheirReceipts`.

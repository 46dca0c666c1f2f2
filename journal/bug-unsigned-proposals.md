# Unsigned proposals stopped all payments

**Found by** an independent tester (a model) of the clients. A suspended member sent one unsigned proposal of 8 MB a second, and another member settled nothing in 30 s.

**Cause.** The replica thread validated the configuration, with 665,000 debit caps, before it looked at the signatures.

**Fix.** `SubmitProposal` decodes the proposal and verifies its base and signatures on a worker, in the caller's fair share. Only a proposal that current governors or a
freezing member have signed, or one that has executed, reaches the replica thread. Followers and history files check in the same order. Checking the signatures first on the
replica thread was not enough, because each one hashes the 8 MB. Verifying against whichever base the proposal names was not either, because former governors can sign for an old one.

An independent tester (a model) of the fix found that eight workers then decoded at once, and that empty records take 20 times their size: 1 GiB in all. So the
call first reads the proposal without keeping it, and refuses lists that would take over four times its size.

**Cost.** Two more thread changes per proposal. A replica that lacks the base answers `UNAVAILABLE`.

**Tests.** `test_unsigned_proposal_is_refused_before_it_is_validated` and `test_proposal_of_empty_records_is_refused_before_it_is_decoded` in tests/integration/test_hostile_requests.py.

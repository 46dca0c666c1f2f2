# Listings and resubmitted proposals saturate the replica thread

**Found by** a tester (a model). One member's 4,000 `ListOpenPayments` calls deposed leaders. With 2,000 members, resubmitting an executed proposal delayed payments by 8 s.

**Cause.** Each counted as one call, although it takes milliseconds of the replica thread. All listings behind one read barrier ran in one task.

**Fix.** `RequestPacer` starts such requests in turns by party, at intervals that follow their size. It limits what a party has active, since a barrier or a `min_commit_index` releases that at once, and refuses what would wait for over a second.
Answering an executed proposal from the worker was the first idea. It would bypass the answer gate, and leave repeated freezes and refused proposals unbounded.
At first the workers verified every proposal that was then refused, and the case still failed once on a busy host. A full queue now refuses before that. The replica threads then used 10 to 17% of a core.

A second tester (a model) then deposed leaders with listings of one payment, while it queued files of 60,000. Each page scanned all uncommitted changes, which the pacer did not charge.
`OpenPaymentTable` now indexes the committed payments by member and the uncommitted changes by key, so a page costs only its own size.

**Tests.** `request_pacer_test.cc` and `open_payment_table_test.cc`.

**Cost.** A replica lists at most 100,000 payments a second. Each open payment has one more index entry, and each change of one updates a hash table.

# Silent replicas delayed a reset of ledger time until it was too late

**Found by** an independent tester (a model) of the core, whose resets with a time 8 to 25 s ahead were refused repeatedly in runs with load and faults.

**Symptom.** Load alone did not reproduce it: at 2,000 UUID payments/s, eight resets took at most 0.2 s each, with ledger time right or 10 days ahead.
With three of seven replicas paused, `governance submit` took 11 s, and the leader refused times that were 8, 12 and 16 s ahead. The tester's runs were not available, so they may have had further causes.

**Cause.** The command called the replicas one after another, in the order of their IDs. Each silent one before the leader cost 3 s.

**Fix.** It first calls those that have just answered its request for the configurations. The others follow, since a leader on a slow link can be among them. It costs nothing.

**What remains.** If the first attempt fails, as during an election, the next still waits 3 s for each silent replica.

**Test.** `test_silent_replicas_do_not_delay_a_reset_beyond_its_time`, which fails without the fix.

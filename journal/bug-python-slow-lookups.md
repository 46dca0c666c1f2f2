# A Python list of archived payments was never answered

**Found by** an independent tester (a model) of the operator's tools. An earlier tester had seen it once, on an overloaded machine.

**How it showed.** 1,000 settled UUIDs were only in archives that took 0.2 s per read. Three repetitions of the list in a row timed out without any receipt, although lists of 25 got all of them in 65 s.

**Cause.** The lookups of 1,024 transfers shared one deadline, and an attempt that timed out discarded the answers that it had received.

**Fix.** An attempt keeps its answers, and the next replica gets only the rest. The lookups fail once a whole `timeout` has passed without a confirmed answer. The tester's list is answered by the first call.

**Cost.** An outage in the middle of a group of lookups is reported after up to two timeouts.

**Test.** `tests/integration/test_slow_lookups.py`.

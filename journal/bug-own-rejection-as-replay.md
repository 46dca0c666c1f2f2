# A call marked its own new AM05 entry as a replay

**Found by** an independent tester (a model) of the [final check](final-check.md), in Python. The test of the fix showed it in C++ too.

**How it showed.** One list used a UUID for two different transfers. The second got AM05 with `is_replay`, although no earlier call had sent it.
In C++, and so for concurrent requests to the gateway, the second also needed an earlier `created_at`: one with an equal time waits for the first, and a later one is sent again with another time.

**Cause.** A transfer that requires an unused reference does not take an AM05 receipt as its answer, since it can be a replay of the original. It is looked up and sent again.
The ledger then reports its first AM05 entry as a replay, and the library had dropped the fact that this entry was new.

**Fix.** `BatchAttempts` records such an entry if the replica reported it without `is_replay`. The first answer with it is no replay. Nothing changes in what is sent.

**Cost.** One index per such entry, until its calls end.

**Test.** `tests/integration/test_uuid_repeated_in_list.py` fails without the fix for lists and futures. Its gateway case needs two requests in one batch, and failed in 6 of 6 runs.

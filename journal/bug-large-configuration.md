# A large proposal stops the ledger for good

**Found by** a tester (a model). With 3,900 members, a proposal that added 140 currencies committed, and nothing settled afterwards.

**Cause.** The configuration entry has the governance entry in base64. A proposal of 6 to 8 MiB thus needs a frame above the 8 MiB that peers and the log reader accepted. Transfers wait for that entry.

**Fix.** The readers follow the writer: a frame with a configuration entry may have 11 MiB, which holds the link of every governance entry, and clients and the validator receive 12 MiB. So a stopped ledger continues.
The leader refuses a proposal that lets the member list grow beyond 4 MiB, so that clients of 1.3.0 can read every new link. A list that is already larger may stay so, or its ledger could freeze no member.

Aborting the pending change was the other option. It needs a new protocol step, for a state that no new proposal reaches.

**Tests.** `test_large_configuration.py`, and `FrameTest.OnlyAConfigurationEntryMayExceedTheRegularSize`.

**Cost.** 4,000 members can have about 60 currencies. A peer may send 23 instead of 20 MiB without progress before it is suspected.

# A follower used format version 2 before its leader

**Found by** an independent tester (a model) of the core. The last replica to upgrade from 1.0.0 could not connect to the leader. Another follower reported version 2, the leader dropped its groups and batches,
and complaints deposed that correct leader after 7 s.

**Cause.** A replica learned a peer's version only from the connections that the peer opened, and each activated by its own view. For the same reason, the version of a peer that had been rolled back
stayed too high until that peer connected, so it was sent messages that it could not read.

**Fix.** Both ends of a connection record the other's version, and a link drops its queued messages if that version has fallen. That does not help if the link is broken in both directions, so a follower whose log has version 1 also stays at that version until its leader
has sent a link probe, which a leader does only from version 2 on. Version 3 needs no such rule, because a leader of this build at version 2 reads all that such a follower sends.

Having the leader append a frame on activation would be simpler, but would end the chance to roll back an idle ledger.

**Cost.** A follower reports version 2 up to one heartbeat interval after its leader, and not while there is none.

**Tests.** Both tests of `tests/upgrade/test_mixed_versions.py`, and the scenario `follower_keeps_the_initial_version_as_long_as_its_leader`.

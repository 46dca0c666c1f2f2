# After a reboot, one slow disk stopped all commits

**Found by** a tester (a model). Five of seven replicas returned after a power loss, and the syncs of one took 4 s. There was no receipt in 90 s and over 30 terms.

**Cause.** The timeouts allowed for the slowest disk of the fastest plain majority. While replicas are unconfirmed, elections and certificates need one more voter.

**Fix.** An unconfirmed replica repeats a `SignerNotice`, and `StorageMonitor` uses the same quorum rule as the election, for slow and for full disks.
The votes and co-signatures say the same, but only a candidate or a leader gets all of them, and the followers' timeouts matter too.
A false notice counts as if its sender were absent, so it extends no timeout that a silent replica would not.

**Cost.** One message type of format version 5. Replicas of 1.3.0 neither send nor get it.

**Test.** The scenario `slow_disk_that_rebooted_replicas_need_stops_no_commit`.

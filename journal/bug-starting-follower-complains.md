# A starting follower complained about its leader at once

**Found by** simulator seed 82970, in which four replicas that had just started deposed a correct leader.

**Cause.** `FrameReceiver` times how long its source and its commit index stay the same. The pair began as replica 0 and index 0, and the time of the previous check as 0.
So a follower of r0 that had frames but no certificate at its first tick took the whole uptime of its host for a stalled commit.

**Fix.** The pair begins with no replica. It costs nothing.

**Test.** The scenario `starting_follower_does_not_complain_before_the_commit_timeout`. Its first form restarted a ledger with certificates, and passed without the fix.
The bug needs a heartbeat within the first tick, and was not shown on real processes.

# A clock step stalled a ledger that had lost its only certificate

**Found by** the simulator, with seed 861.

**How it showed.** A power loss took the only certificate of a new ledger from the next leader. The clocks stepped a year ahead, and that leader gave its frames the stepped time. They stayed
uncommitted, and once the clocks were correct, a follower held them back for good.

**Cause.** A leader limits a step by the committed time. Without one it took the majority's time, although its log held entries with a time.

**Fix.** Until something has committed, the leader uses the time of the log with which its term began. Nothing limits the time of a ledger's first entry.

**Test.** The scenario `clock_step_before_the_first_commit_expires_nothing`.

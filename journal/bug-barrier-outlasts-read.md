# With a long election timeout, reads failed after the loss of a site

**Found by** an independent tester (a model), on real processes.

**How it showed.** With `election_timeout_ms = 10000`, three of seven replicas were killed. Reads on the leader failed for 5 s.

**Cause.** A barrier waits half an election timeout for one voter beyond the majority, which was longer than `read_timeout_ms`.

**Fix.** It waits for half of the shorter timeout. The defaults are unaffected.

**Cost.** If the read timeout is the shorter one, a barrier settles for a bare majority sooner. A closed connection was not taken as silence, since that would shorten the wait with any settings.

**Test.** The scenario `long_election_timeout_fails_no_read_of_a_bare_majority`.

# The Python client could not pay at a round trip above 250 ms

**Found by** an independent tester (a model) of networks.

**How it showed.** At 280 ms every submission failed with "no reachable replica is the leader".

**Cause.** The poll that finds a writable replica had a constant timeout of 0.25 s.

**Fix.** The timeout doubles, up to 2 s, while no majority answers, and otherwise is twice the majority's round trip.

**Cost.** After an outage of a majority, one poll can wait 2 s for a dead replica.

**Test.** `test_client_pays_at_a_round_trip_of_300_ms` in `tests/integration/test_python_client_progress.py`.

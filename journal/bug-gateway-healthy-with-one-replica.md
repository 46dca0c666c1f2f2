# The gateway was healthy while its reads failed

**Found by** an independent tester (a model) of the banks' interfaces.

**How it showed.** A gateway that reached only one replica answered 503 to balances, the feed and UUID payments, and 200 to `/healthz`. A load balancer would have kept it.

**Cause.** Those requests need a second replica's confirmation. The probe read a certificate, which needs none.

**Fix.** The probe also reads the end of the member's feed, which a second replica confirms.

**Cost.** Two more small reads a second per gateway.

**Test.** `test_health_needs_a_second_replica_as_reads_do` in `tests/integration/test_gateway.py`.

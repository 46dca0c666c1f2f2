# `cluster replace` chose the port of a stopped process

**Found by** a run of the [fault suite](fault-suite.md), in which an outgoing connection had taken the port. Drawing below the ephemeral range had fixed that. This second cause came from reading the code.

**Cause.** The ports of the cluster's stopped replicas and validator are free, so about one replacement of a dead replica in 2,500 drew one of its three. The proposal then failed, or a later start.

**Fix.** The draw excludes the ports of the configuration and of the cluster's config files.

**Test.** `test_replacement_takes_no_port_of_a_stopped_process` leaves only 13 free ports in a network namespace, 8 of them assigned. It failed without the fix, which it does in 29 of 30 runs by arithmetic.

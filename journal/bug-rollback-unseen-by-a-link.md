# A rollback to 1.0.0 still charged a correct replica

Found by an independent tester (a model) of the operator's tools. Its script still failed after a first fix, at the sixth rollback.

**Symptom.** The replica that was rolled back logged `unknown type tag 41`, and the validator charged the sender.

**Cause.** An outgoing link dropped its queue only if it had itself seen the higher version. If only an incoming connection had announced the upgrade,
messages of that version were queued and then delivered to 1.0.0.

**Fix.** The transport counts each peer's rollbacks over the connections of both directions. A link drops its queue when that count has changed.

**Cost.** One uncontended lock for each new connection.

**Test.** `test_rollback_charges_nobody_if_only_an_incoming_connection_announced_the_upgrade`.

## Still open

In the [final check](final-check.md#after-the-last-fixes), the script failed in 1 of 5 runs of eb64eda, on a loaded host, at its first rollback: release 1.0.0 logged `unknown type tag 45`, and the sender was charged.
Four runs of 1609f7b passed, and no change between the two concerns the transport. The cause was not found, no fix was attempted, and no test shows it.

# The validator charges a replica whose machine is restored from a snapshot (open)

**Found by** an independent tester (a model) of the validator.

**How it showed.** The data, signer and trace directories of a correct replica were reverted together. It rejoined safely, but the verdict became `invalid`.

**Cause.** The replica continues its trace from the snapshot, so the trace lacks events that the validator has read or that peers cite. Its anchor and signer state are reverted too, so it cannot tell the restore from a reboot.

**Why it is not fixed.** A host that hides votes by reverting its disks leaves the same files. Each option that was considered would excuse that host:

| Option | Effect |
|---|---|
| The validator accepts a segment that continues an earlier position | A host can remove sealed events and keep its signer state |
| An unconfirmed replica declares a lost tail | Every reboot makes the verdict `partial`, and a trace that lacks a step behind a co-signature is no longer charged |

**What changed.** Two rows of the README advised removing only `state`, which protects receipts but leaves the trace reverted. They and `docs/traces.md` point to one procedure in `docs/operations.md`, which also declares the trace lost.

**Tests.** `tests/known_issues/test_charge_of_restored_machine.py` shows the charge. `test_restored_replica_is_not_charged_after_its_trace_is_declared_lost` shows the procedure, live and offline.

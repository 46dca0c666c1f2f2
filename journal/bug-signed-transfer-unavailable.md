# A committed transfer's signed form was unavailable for a moment

**Found by** the scenario `lagging_replica_answers_from_state_after_barrier`, which was then [relaxed](relaxed-tests.md). A replica answered `GetSignedTransfer` with `UNAVAILABLE`
for a transfer whose receipt it served.

**Cause.** A majority can commit a frame before this replica has written it. Receipts come from memory, but the signed transfer is read from the log file.

**Fix.** If that read fails while the entry is not durable here, it waits until the entry is, or for the read timeout, and runs once more. The first attempt does not wait, so a slow sync delays no read of a written frame.

**Cost.** A replica with a hung log disk gives its error 2 s later.

**Tests.** The scenario `signed_transfer_waits_for_log_write` failed without the fix. The relaxed scenario has its strict form again, which passed without the fix too, because its schedule has changed since.

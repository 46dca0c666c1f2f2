# `watch_transfers(None)` skipped payments before its first `next()`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A payment between the call and the first `next()` was never yielded.

**Cause.** The method was a generator, so it read its start only then.

**Fix.** The call reads the cursor, and returns a generator from there.

**Cost.** The call itself asks the ledger, and can raise.

**Test.** `test_feed_from_now_starts_at_the_call` in `tests/integration/test_python_client_progress.py`.

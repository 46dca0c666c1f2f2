# `Client.close()` made other threads raise `ValueError`

**Found by** an independent tester (a model) of the clients.

**How it showed.** About 85 calls in 200 shutdowns raised the `ValueError` of grpcio, which is no `LemarkError`.

**Cause.** A call could start on a channel that had been closed since its check.

**Fix.** Every call starts through `Connections.start_call`, which raises `UnavailableError` for a closed client. A cursor out of range
raises `InvalidArgumentError`.

**Cost.** None.

**Test.** `test_call_on_a_channel_that_was_just_closed_is_unavailable` and `test_cursor_out_of_range_is_an_invalid_argument` in
`tests/integration/test_python_client_progress.py`.

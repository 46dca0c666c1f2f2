# A used UUID paid again when its client overestimated the ledger's retention

**Found by** three independent testers (models), of the clients, the connectors and the operator's tools.

**How it showed.** A UUID that had left the duplicate window was sent with other content, and settled. That took a lengthened window, a client
with the genesis window after it was shortened, a reset of ledger time, or a client clock that was hours slow.

**Cause.** The client found the original, and sent the known duplicate without a condition to get an AM05 receipt. It decided from its own clock and
window that the ledger still retained the original. A second guess, `had_expired`, answered a settled UUID with `expired`, or after a reset with AM05.

**Fix.** Both guesses are gone, in C++ and Python. Equal content is a replay. Other content goes out in the original's spelling with
`min(created_at, original.created_at)` (`Client::submit_duplicate_async`). The ledger retains the original whenever that time can execute, so the result is AM05 or no entry.
The same guess chose the spelling of a reusable reference after the origin had reported a use; that attempt follows the latest use instead.
Refusing locally in every case would have been simpler, but loses the AM05 receipt that the API promises.

**Cost.** An AM05 receipt for a UUID has the original's `created_at`. An expired attempt whose resend has settled is answered as a replay, although its status by time stays `expired`.

**Tests.** `tests/integration/test_used_uuids.py`. `test_uuid_with_a_new_time_pays_once_at_any_age` asserted the guess: `invalid_argument` in the last hour of the window.
It asserts AM05 there, and `invalid_argument` after the window.

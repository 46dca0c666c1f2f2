# Python cancels an upload for a poll that started just before it

**Found by** repeating `test_large_list_settles_at_1_mbit_per_second` at load averages of 120 to 170: none of its 1,000 transfers settled in 1 of 20 runs, and in 2 of 14 traced ones.

**Cause.** A poll uses the secondary channel only if the upload is already registered. One that started 4 to 17 ms earlier waited behind the upload, and timed out after 0.1 s.
The tracker then cancelled the upload. Its 1 MB was already in the socket's buffer, so it shared the link with the retry, and both needed 18 s of the 14.

**Fix.** A large upload is cancelled only after a majority has answered a poll that started later. A failover during such an upload can start one poll later.

| First 1.2 s of that upload, with a new client each time | Uploads | Cancelled |
|---|---|---|
| Before | 66 | 3 |
| After | 264 | 0 |

**Wrong guesses.** [The proxy](intermittent-tests.md) did lose part of its rate under load, but that was not the only cause. [Six traced runs](client-streams.md) had shown no cancelled upload, which fits a rate of 5%.

**Test.** `test_python_cancels_an_upload_only_after_a_poll_that_started_later`.

# A feed from `now` skipped a payment when its replica failed

**Found by** an independent tester (a model) of the connectors.

**How it showed.** The gateway answered `incoming-payments?cursor=now&wait=true` with no payment, and a `next_cursor` beyond one that had settled during the wait.

**Cause.** The request waited without a cursor, and its retry resolved `now` again on another replica. Only `lemark watch` and Python avoided that wait.

**Fix.** The C++ client never waits for a page without a cursor, so the caller learns its start at once. That covers the gateway and every other user of the client.

**Cost.** One more request at the start of a feed.

**Test.** `test_feed_from_now_returns_its_cursor_without_waiting` in `tests/integration/test_gateway.py`.

# Two slow sites hold a client's reads

**Found by** a developer (a model), from a lead of the [fix for one slow site](bug-slow-site-holds-reads.md). It is [fixed](client-flow-control.md#reads); the rest describes the state before.

| Request | One slow site of three | Two |
|---|---|---|
| A repeated Python list of 1,000 UUIDs, at 256 kbit/s per slow replica | 1.5 s, as measured for that fix | 64 s |
| A gateway's page of 2,048 payments, at 128 kbit/s per slow replica | 2.4 s | HTTP 503 after 30 s |

**Cause.** Once downloads from two sites are slow, both libraries take their own link for the cause, and await each download.

| Design that was not built | Why |
|---|---|
| Await a download only once every healthy site has been slow | A site that answers polls but no reads is never slow, so a client on a slow link would never finish. If the fast site has one replica, a page's confirmation must come from a slow one, and would never be awaited |
| Leave each site once | A C++ client on a slow link of its own would discard the answers of up to five replicas instead of three, within the same `timeout` |

A safe fix would keep the slow download while it tries the third site. The libraries' reads have only one attempt at a time.

**Test.** `test_lookups_leave_two_slow_sites` in `tests/integration/test_slow_sites.py` has the Python case. It also compares the bytes from each site. No test reads a page with two slow sites.

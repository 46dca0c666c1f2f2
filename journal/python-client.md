# The Python client and the browser verifier

## Python client

The target is 25,000 transfers per second from one interpreter, so 40 us each.

One long stream would need a state machine across gRPC's threads. Instead each of four workers sends one batch on a stream of
its own, in blocking code. A lock is held until the leader reports the batch as pending, which keeps batches in order.

CPU per transfer of 1 KB, in us, for 100,000 transfers, in two alternating runs on a host with a load average near 90:

| Version | List | One future each |
|---|---|---|
| First: a named tuple, a partial and a queue tuple per transfer | 33.7, 31.1 | 76.2, 77.3 |
| One slotted object per transfer, cached account encodings | 27.6, 24.8 | 76.1, 56.6 |
| The same with the garbage collector off | 24.4, 22.4 | 34.3, 36.4 |

About half the cost of futures is the collector traversing their locks and conditions. A library must not turn it off.

One shared callback instead of a closure per future, and waking the workers only when the queue was empty, left the rate where it was:
15,800 per second on an idle host, against one earlier run of 16,300. Sharing one condition among futures was not tried, because
`Future.result` treats a wake-up without a result as a timeout. A subclass that allocates its condition at the first wait reaches 25,700 per
second, against 33,500 for a list. It sets the private attributes of `Future`, so a test runs it through `wait`, `as_completed` and asyncio.

A bug: after all replicas restarted, the client did not find a leader again. A fail-fast call on a failed channel returns without
driving gRPC's reconnection. The leader search now uses `wait_for_ready`.

## Browser verifier

Web Crypto has SHA-256 and Ed25519, but browsers have no TOML parser. A parser for the subset that Lemark writes could read a
hand-edited genesis differently from the other verifiers, so smol-toml is bundled with esbuild. The result is committed, and
a test rebuilds it.

Evidence and statements are lines of base64, not JSON. All three verifiers already had a line reader and the binary codec,
and JSON parsers disagree on repeated keys and on integers above 2^53.

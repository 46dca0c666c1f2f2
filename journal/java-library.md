# The Java library

Most payment systems of banks are in Java, and there was no client.

| Question | Options | Choice |
|---|---|---|
| Transport | gRPC to the replicas; or HTTP to the gateway | The gateway. A third client of the replicas would repeat batching, signing, streams and read confirmation, and the JVM would hold the member's key |
| Trust in the gateway | Believe its JSON; or only receipts | Receipts. The status comes from the leaf, so no field of an answer can make an open payment settled |
| Meaning of an exception | Classes for "not paid" and "unknown"; or one | One. An earlier attempt or process may have paid, so no error shows that a payment is unpaid |
| `createdAt` | Optional, as in the gateway; or required | Required. It identifies the use of a reference whose receipt the client expects |
| New configurations | A history file only; or also `GET /v1/history` | Both. Otherwise each governance decision would stop every client. A history that conflicts with the known one is refused, since revoked governor keys could have signed it |
| TOML | A library; or a parser of what genesis.toml can hold | A parser. Debian 12 has no TOML library for Java. Mutated files are compared with Python's `tomllib` |
| Packaging | A jar; or the source | The source, so that building Lemark needs no JDK |

The JDK's Ed25519 needs the additional checks of small-order and non-canonical points in `Signatures`. Consecutive receipts share a signed note, so the verifier keeps the last one.

On a 32-core host with a load average of about 70, three replicas and one thread, including the test driver's JSON: a payment took 20 to 30 ms after a first one of 247 ms,
and 10,000 in one call 3.3, 1.3 and 1.1 s. A feed of 222,021 payments, half of them with a pacs.008, was read and verified in 24 s.

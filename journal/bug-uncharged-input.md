# Input that no limit counted

**Found by** independent testers (models) of the clients and of the connectors.

| How it showed | Cause | Fix |
|---|---|---|
| One member grew a replica by 2 GiB in 4.6 s | A waiting request was charged for its batch, but kept a list of 8 million `reference_checks`, and protobuf's unknown fields | The parser refuses over 1,024 checks and a second `batch` field, whose memory the first would keep, and discards unknown fields |
| A client without the token grew a gateway, or a replica's monitoring port, by 300 MiB | Beast 1.74 limits only the unparsed part of a header | `RequestBuffer` counts the bytes that a header has taken, and limits chunk headers and trailers |
| An unknown key wrote 2.3 MB to the log in 5 s | Protobuf prints each string that is not UTF-8 | Only its fatal errors are printed |

Beast's `async_read_some` could not count the header, because it returns only once the parser needs no more input. The parser also accepts an unpacked list of over 32 checks, which it had refused.

**Cost.** One more call per field of a request.

**Tests.** tests/integration/test_hostile_requests.py.

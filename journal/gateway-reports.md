# Statements, accounts and camt.054 over HTTP

A bank that used only the gateway could not reconcile: statements needed the command line and the member's key, and nothing listed a member's accounts.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who records the closing balance | The request for the statement, as `lemark statement export` does; or a separate `POST` | `POST`. A token with only `read` must not append to the ledger, and a balancer repeats a `GET` freely |
| Where the account list comes from | The `open_account` entries of the member's feed; or a new RPC on the account table | The RPC. The feed needs no change in replicas, but its cost grows with the member's whole history, and a lost range would hide accounts. It was not built |
| How two replicas confirm that list | With balances; or names only | Names. Accounts are only appended, so one page is a prefix of the other, whereas balances differ under load. `balances=true` uses the confirmed balance reads |
| Where the logic lives | | `src/reports`, moved from the command line. A test compares both programs' camt.053 byte for byte |

## Payloads of a camt.053

The command line read each payload with its own call, 32 at a time. I expected that to suffice, but a statement within the gateway's limit then exceeded its timeout.
`PayloadReader` now reads pages of the account's feed, which also serves the command line.

| Entries, each with a pacs.008 | One call each | Pages |
|---|---|---|
| 1,000 | 684 to 703 ms | 108 to 123 ms |
| 10,000 | 7.0 to 7.9 s | 0.83 to 0.93 s |
| 100,000 | 503 after 30 s | 8.0 to 9.2 s |

## Other times

Each range is three requests from Python's `http.client`, with three replicas and the gateway on one 32-core host whose load average was about 70.
The two columns above are consecutive runs, not alternating ones.

| Request | Small | Large |
|---|---|---|
| Statement as JSON | 10 entries: 7 to 11 ms | 100,000: 1.3 to 1.6 s |
| As a proof file | 6 to 10 ms | 0.45 to 0.52 s |
| As camt.053, without payloads | 18 to 26 ms | 1.2 to 1.6 s, 87 MB. The gateway's peak memory was 414 MiB |
| camt.054 with pacs.008 payloads | 10 entries: 10 to 13 ms | 1,000: 68 to 144 ms |
| A payment by payer and UETR, with its payload | Among 20: 4 to 5 ms | Among 222,000: 5 to 8 ms |
| Account list | 3 to 6 ms | 1,000 behind 100,000 of another member: 20 to 36 ms, with balances 28 to 65 ms |

`xmllint` validated the camt.053 and camt.054 of up to 1,000 entries, an empty notification included, against the version 08 schemas in `assets` of github.com/genkgo/camt.
The tests do not repeat that, since the public test data has no schemas.

## What HAProxy and nginx found

- Behind a proxy on its own host, every caller had a loopback address, and read `/metrics` without a token. A forwarding header now ends that exemption.
- HAProxy passes on a request target in absolute form, which got 404.

The renewal of a gateway's or a replica's certificate under load failed no request.

# Mismatches with outside programs, and the pages

Independent testers (models) ran load balancers, gRPC clients, mail programs and schemas against release 1.2.0. These fixes had a choice to make.

| Find | Fix | Rejected |
|---|---|---|
| 1,100 expired calls closed a connection | nghttp2's limit on resets is out of reach, since the party's quota already charges every call | A higher fixed rate, which a larger client would still meet |
| grpc-java cannot read an Ed25519 key in PEM | `identity.p12`. The JDK's HTTP/2 client completed a call with it. Debian's grpc-java has no ALPN on JDK 17, so no call of grpc-java was tested | A P-256 client certificate that the party's key issues: a second way to authenticate |
| A private key that every user can read | A warning, if every directory above it permits that too | A refusal, which would stop a replica at its upgrade |
| A lifecycle rule moves history to `DEEP_ARCHIVE` | Only classes that are known to be online pass | A list of offline classes: each provider has its own names |
| camt.053 had no `ElctrncSeqNb` | The closing entry's index, which rises but has gaps | A counter, which is new ledger state. Statements by an auditor and by date have no place in one |
| Customer payments were coded `FICT` | `OTHR`, unless the transfer is known to be between banks | Guessing `DMCT` or `XBCT` from the BICs |
| A lower-case BIC broke the counterparty's camt.053 | The report corrects or omits it, and `keygen` uses upper case | A stricter configuration rule, which stored configurations would fail |
| A wrapped receipt in a mail | The page asks for an attachment | Joining lines, which would make the page accept files that the other verifiers refuse |
| Evidence failed unless it was passed twice | Every input is first read for its recoveries, and a pipe is copied for that | Only for several inputs, as before |

## Governance with thousands of members

With 4,000 members, a change added 55 ms to each later command, paused payments for 250 ms, and added 316 KB to the history file (one run each, on a loaded host).
Each link searched the new members once per old member, and formatted the arguments of error messages that it did not raise. It now takes 13 ms, and the pause was 79 ms. The profile is flat, with base64 first.

The size is unchanged, and the time is still linear in the members. Governors sign the whole configuration, and the leaf holds it, so a verifier must hash all of it. Storing differences in the history file, as evidence does, would shrink
only that file, add to each start, and make it unreadable for programs of release 1.2.0. A proposal that is a difference needs new programs for every member, and so belongs to a rules version.

`find_member` scanned all members for each batch. Each thread now remembers where it last found a name, which needs no index in `Configuration`. That gain was not measured by itself.

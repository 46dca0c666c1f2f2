# What the fixes of format version 3 cost a transfer

Release 1.1.0 (449eaa9) and b9e96d1 ran alternately, three times each, on one otherwise idle host with 32 cores: seven replicas and the validator, without archives. Each run was three calls of
`lemark bench --duration 12`. Figures are medians, with the worst run in brackets. No transfer was missed, and every verdict was `valid`.

| Load | Figure | 1.1.0 | b9e96d1 |
|---|---|---|---|
| `--rate 25000 --transfers-per-signature 1 --independent-members` | p99, ms | 14.3 (14.5) | 14.1 (14.7) |
| `--rate 25000 --uuid-references` | p99, ms | 15.6 (16.8) | 15.7 (16.3) |
| `--rate 150000` | p99, ms | 43.3 (63.2) | 31.5 (32.8) |
| All three | CPU seconds of the replicas | 546 (552) | 557 (558) |

So the replicas use 2% more processor time, and latency is unchanged within the noise. The fixes were timed only together. Those on the path are a `lookup_index` on every batch of the libraries, the volatile record of each
signer save, the members' times on followers, the ages of open batches, and the second check of a read's caller.

Not timed this way: the gateway and the Python client. [bug-resend-identity](bug-resend-identity.md) has single runs of ISO 20022 files.

With two directory archives, e626b04 used 571 (574) CPU seconds against 551 (554), which is 4% more, and missed no transfer. Other tenants delayed that host, mostly in the runs of 1.1.0, so its latencies compare nothing.

d9a2b62 adds submission IDs, confirmed signers, timeouts that count bytes and checked denials. It ran in the same way on a quiet host, with two directory archives, and missed no transfer:

| Load | Figure | 1.1.0 | d9a2b62 |
|---|---|---|---|
| `--rate 25000 --transfers-per-signature 1 --independent-members` | p99, ms | 14.2 (15.4) | 14.2 (14.5) |
| `--rate 25000 --uuid-references` | p99, ms | 15.7 (19.2) | 15.4 (15.6) |
| `--rate 150000` | p99, ms | 36.4 (42.5) | 31.1 (33.3) |
| All three | CPU seconds of the replicas | 565 (567) | 564 (571) |

So the earlier 4% did not repeat, and no cost is measurable.

1f752f5 adds [confirmed references](bug-bad-origin-repeats-payment.md), the deadlines of groups and the second signer record. It ran in the same way, on a host that was slower for both, and missed no transfer:

| Load | Figure | 1.1.0 | 1f752f5 |
|---|---|---|---|
| `--rate 25000 --transfers-per-signature 1 --independent-members` | p99, ms | 30.8 (44.3) | 25.7 (31.1) |
| `--rate 25000 --uuid-references` | Median, ms | 10.8 (11.3) | 13.1 (13.4) |
| | p99, ms | 25.2 (26.4) | 31.6 (32.5) |
| | CPU seconds of the replicas | 151 (159) | 198 (198) |
| | Cores of the clients | 1.8 (1.9) | 3.3 (3.3) |
| `--rate 150000` | Median, ms | 23.0 (26.2) | 28.8 (31.2) |
| | p99, ms | 57.6 (59.9) | 64.5 (78.3) |
| | CPU seconds of the replicas | 232 (235) | 234 (234) |

So payments with UUIDs cost the replicas 31% more processor time, and take 2.4 ms longer on one host. The last load has no UUIDs, and the cause of its higher latency was not isolated. The bench does not confirm its reads, so their second replica is not timed.

33d4c66 adds the checks before an answer of `expired`. It ran in the same way, on a noisier host, and missed no transfer. The first load's figures were cut from the output.

| Load | Figure | 1.1.0 | 33d4c66 |
|---|---|---|---|
| `--rate 25000 --uuid-references` | Median, ms | 11.6 (12.4) | 15.9 (16.3) |
| | p99, ms | 34.0 (40.2) | 46.1 (48.4) |
| | CPU seconds of the replicas | 166 (171) | 201 (204) |
| | Cores of the clients | 2.0 (2.1) | 3.3 (3.4) |
| `--rate 150000` | Median, ms | 31.0 (32.3) | 37.1 (52.5) |
| | p99, ms | 81.9 (109) | 148 (1,028) |
| | CPU seconds of the replicas | 224 (227) | 230 (233) |

One run at 150,000/s had a p99 of a second, and its cause was not isolated.

That did not repeat at 0b75f17, whose figures are in `docs/performance.md` of release 1.2.0.

2a1f5b7 adds a limit on waiting checks, and changes to the ledger's clock. It ran in the same way without archives, on a host that delayed both, and missed no transfer:

| Load | Figure | 1.1.0 | 2a1f5b7 |
|---|---|---|---|
| `--rate 25000 --uuid-references` | Median, ms | 11.2 (12.2) | 16.1 (21.2) |
| | p99, ms | 25.2 (28.0) | 45.6 (57.3) |
| | CPU seconds of the replicas | 153 (157) | 181 (185) |
| `--rate 150000` | Median, ms | 21.1 (26.2) | 24.2 (24.7) |
| | p99, ms | 46.8 (101) | 46.6 (58.9) |
| | CPU seconds of the replicas | 200 (201) | 198 (205) |

With UUIDs, its least delayed run had a median of 14.2 ms and a p99 of 37.1 ms, close to 0b75f17.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Format versions

| Version 3 in replicas | Adds |
|---|---|
| [Frames](../docs/storage.md#frames) | Submission IDs, after the layout of version 2 |
| Groups | Those IDs, a term and deadlines |
| A batch that a follower [passes on](../docs/operations.md#limits-per-party) | A leader, an age and a send time |
| Peer messages | Notices and probes of [slow links and lag](../docs/architecture.md#slow-links), and governance proposals that a follower passes on |
| Messages only to peers that announce version 3 | The votes and co-signatures of [unconfirmed replicas](../docs/architecture.md#unconfirmed-replicas), and proposals for the [certified catalog](../docs/history.md#adoption) with more than 97 entries |
| The ledger | A governance entry with the freeze of a suspended member, which is no link. [Snapshot manifests](../docs/snapshots.md#files) list such keys |
| Directories | Files that [stop older builds](../docs/storage.md#older-builds) |

# Reads with a lying replica

A certificate has four signers of seven, and a barrier four replies. They can share one replica. If it answers with a low
checkpoint while the other three responders lag, the read is stale. `randomize_fields` showed this in 4 of 250 seeds, without
any partition: lagging by a few milliseconds was enough.

P3 is about a client that has seen a receipt. P5 is only about what commits, and the trust model lets a key holder that
splits the others three and three do worse than a stale read. So two things were owed: P3 for every client without conditions,
and no stale read short of that split.

| Option | Verdict |
|---|---|
| Five replies of seven, always | Safe, but no read works with three replicas down, which is promised |
| Require the leader's reply | The liar can be the leader |
| Commit an entry per barrier | Makes the lie a provable fork, but costs every read two syncs and a leader, and the split still works |
| Five replies, or four once the others are silent (chosen) | Staleness needs the liar, and two of the three correct signers out of the reader's reach for 150 ms |
| The client sends its newest receipted index (chosen too) | Unconditional, but only for receipts that this client has seen |

No barrier can be unconditional. Three correct replicas and the liar see the same messages whether the other three have
crashed or have committed with the liar, and must answer in the first case.

One reply that is ahead of the reader may be the lie, so it delays a read by at most 150 ms. Two cannot both be, so the
read waits for the commit. A peer's silence is remembered while reads keep coming; otherwise every read on a bare majority would
take 150 ms. The cost in read latency was not measured separately.

The libraries already sent the index, but each run of the command line was a new client. It now shares the index through
a mapped file. A file written at exit would have missed a gateway that is killed, and needed a lock for concurrent commands.
The file's name is the digest of genesis or of the latest disaster recovery, since a recovery can lower the commit index.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Reads

Without the index, a read relies on the barrier. A majority's replies suffice against crashes. Against one false reply, the
barrier waits for one more voter, such as five of seven. It settles for the majority only if no further voter has confirmed it
for half an election timeout, or half of `read_timeout_ms` if that is shorter, and at most one reports a later checkpoint.

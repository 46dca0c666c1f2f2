# Trace tails lost to power

## Problem

A replica's message can outlive its trace: the receiver has it, and the sender's page cache is gone. The validator must neither raise
a false alarm nor accept any gap.

## Options, both built

`benchmarks/validator.py sync-cost --duration 5`: 7 replicas on one disk, 25,000 `xml` transfers a second, three alternating runs,
on a host with a load average of 60 to 70 from other work. Median, with the worst run in parentheses.

| Option | p50 ms | p99 ms |
|---|---|---|
| Rebuild from the receivers' records (chosen) | 63 (69) | 232 (569) |
| Sync the trace before each send (`sync_trace_before_send`) | 389 (410) | 795 (1,147) |

Syncing puts a disk wait on the replica thread before every frame, vote and co-signature. It also does nothing for a destroyed or silent
machine, so the rebuilding code is needed anyway.

## Telling a kill from a power loss

| Option | Result |
|---|---|
| Treat every unclean end as lost | Rejected: after any kill, a host could cut the trace unnoticed |
| Compare the kernel's boot ID | Rejected: a volume can lose its cache and be remounted without a reboot |
| Keep the write position in `/dev/shm` (chosen) | It survives exactly what the page cache of a killed process survives, and shows a remount as a position beyond the file. A killed replica that never restarts leaves one page there |

## Rebuilding: what went wrong

The simulator drops random tails at power losses, which found each of these.

1. **A gap was open as soon as the validator knew of it** (about 1% of seeds failed). A restarted replica's disk replay has a low Lamport time,
   so its needs were rebuilt before the real events of another replica that came earlier. A read then seemed to miss a certificate.
   My guess that Lamport order would suffice was wrong, because a restart resets the clock. Now a gap opens only when the replay of that
   replica reaches it.
2. **Barrier answers were bounded by the saved mark.** An answer can name a mark that was only in memory. There is no bound now.
3. **A snapshot can be the first sign of a term** (5 seeds in 12,000). The term's base was guessed, and older certificates then seemed to
   fork. Now the terms of entries below such a snapshot count as unknown.
4. **A rebuilt co-signature can be one that is really sent after the restart** (1 seed in 15,000), since the mark is saved first. A
   barrier that starts at a checkpoint with a rebuilt co-signature is now not compared with it.
5. **A late event of a silent replica was excused at once** when its guard was false, although another stream could still supply the message.
   The excuse is now the last resort.

Silence uses the same code as loss. The exact alternative is to keep a copy of the history at the stall and replay from it when the
stream returns. It was not built, because its memory grows with the length of the outage, and the offline run is exact anyway.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Lost tails

A tail is not bounded if the signer state or the anchor is lost with it, if its replica has not restarted, or if the machine kept its memory.
Only authenticated events are kept. The validator reports the
window, and rebuilds from the receivers' records only what that replica can have sent by the terms and marks in its signer state.
An answer to a read barrier is rebuilt only if it cites an event of the lost tail. Any other gap is a violation.

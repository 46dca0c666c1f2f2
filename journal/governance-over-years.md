# Governance over ten years

## Problem

A change per week, and a new key per year for 40 members, 3 governors and 7 replicas, make 116 configurations a year. The release had four limits:

| Limit | Cause |
|---|---|
| A replica that missed 142 changes never caught up | Pages of 2 MiB went over the control channel, whose limit is 1 MiB |
| Evidence grew by 10 KB per change | It held every link |
| No snapshot could be fetched after about 5,450 changes | The manifest held every link and configuration, and each snapshot rewrote them |
| 64 replicas per lifetime, or nine years | Sets of replicas have 64 bits, in the code, the traces and the specification |

Pages are now 256 KiB and use the bulk channel. Only the chosen options below were built.

## Evidence

| Option | Judgement |
|---|---|
| No links; the verifier brings a history file | A court would need more than genesis |
| Governors sign a summary each year | A new duty, and nothing for existing ledgers |
| Skip links whose signers are unchanged (chosen) | Needs no new signature. The keys that could forge a skip could also forge the links in between |

A link holds a whole configuration, so each remaining one is stored as a difference from an earlier configuration: 2.4 KB instead of 11.
The file still grows with each change of the signers, since nothing else connects today's keys to genesis. A freeze and a recovery are valid only
against their exact predecessor, which the file then includes. With 999 members and 280 changes of a debit cap, evidence has 2,805 bytes; one
whole link takes 190 KB.

## Snapshots

The links moved into pieces of 1 MiB. Leaving them to the signer directory's history file was simpler, but an audit or a recovery that starts from
a snapshot needs them too. Two traps:

- A replica can know a link from an entry that never committed, with another certificate. Its next snapshot would differ from the majority's.
  So an installation takes the links from the pieces, even those that it knows.
- The first idea was to select the manifest version by the frame's version. No root covers that byte, so a relay could make a follower's snapshot
  differ. The marker entry selects it instead.

## Replica IDs

| Option | Judgement |
|---|---|
| Sets of 128 or 256 bits | Still a limit, and it changes the trace format and the specification's values |
| Rotate a key under one ID | Dead machines still use up IDs, and a signer's key would differ between the two configurations of a change |
| Unbounded names, modulo 64 inside | Every message would need a configuration to print a name |
| Reuse an ID once all 64 have been used (chosen) | No format changes, and every history of the release keeps its verdict |

Signatures are checked against the key in the named configuration, so reuse cannot forge one. Counting by ID is the danger: a replica that replays from
genesis would count today's r0 toward the barrier of a founding quorum, and the new r0 would think that it votes there. `get_ambiguous_replicas`
excludes those IDs. The specification and the simulator do not model reuse. The validator checks the holders of an ID as one trace whose local state starts again,
so it would not notice the loss of that exclusion; a unit test does.

## Measurements

`benchmarks/governance_by_age.py` applies the changes to a real cluster, with 70 replacements in the first ten years. Later years demote and promote
a replica instead. Medians of three, on one ledger, with a load average near 90 on 32 cores. Times include the commands that start the replica and poll it, each of which loads the history. The traces validated.

| Years | Changes | History, MB | Evidence, KB | Verify it, s | `lemark transfer`, s | Restart, s | Empty disk, s | Replica memory, MB |
|---|---|---|---|---|---|---|---|---|
| 1 | 116 | 1.0 | 27 | 0.10 | 0.5 | 1.8 | 2.8 | 70 |
| 10 | 1,160 | 9.7 | 243 | 0.19 | 2.9 | 8.7 | 8.0 | 117 |
| 100 | 11,600 | 97 | 2,405 | 0.95 | 17.5 | 50 | 45 | 526 |

Loading the history file is still linear, at 0.8 ms of CPU time per link. After that run, links became verified in parallel: 922 took 0.39 to 0.59 s instead of
0.86 to 1.23 s on the same loaded host. Wrong guess: a profile showed 62% in libsodium, whose base64 decoder is constant-time, but Abseil's gained nothing measurable.
A cache of the verified history would remove the cost, but would make a writable state directory as trusted as genesis.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Growth

With 40 members, a change adds 8 KB to the history file. A change per week and a new key per year for every member, governor and replica make
1,160 changes in ten years, or 10 MB. Each program verifies the whole file when it starts, at about 1 ms of CPU time per change in C++.
Each change holds the whole configuration, so with 2,000 members and four currencies it adds 283 KB and 10 ms. Admit many members in one proposal.
The browser verifier reads at most 64 MiB, and the other programs 4 GiB or more; `lemark` reads 256 MiB from a pipe.

Evidence files and statements need no history file. They grow by about 2.4 KB per change of the voters or governors, and not with other
changes: 240 KB after those ten years. Replacing several replicas or governors in one proposal counts as one such change.

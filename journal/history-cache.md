# A command's start after many governance changes

## Problem

Governors sign a whole configuration, and its link holds it. With 2,000 members, each change added 283 KB to the history file and about 10 ms to every later command ([many-members](many-members.md)).
The profile was flat: two SHA-512 and three SHA-256 passes, validation, decoding, and page faults of the file's copies, none above a fifth.

## Options

Only the last was built, so the other figures are estimates from that profile.

| Option | Judgement |
|---|---|
| Fewer copies, and validation of only the changed members | Half the time, and still linear |
| Verify only the links that change the signers, as evidence does | A damaged link would no longer fail the start, which loosens a check |
| A signed digest of the verified prefix | It must still read, hash and decode the file: a quarter of the time, and linear |
| A signed index of offsets into the history file | An operator who copies a recovery over that file would break a running gateway's later reads of old links |
| Proposals that are differences | The only fix for replicas, verifiers and the file's size. It needs a rules version in five implementations |
| **A signed cache of differences, with links expanded at their first use** | A start reads two configurations, and 1 KB per change |

Earlier entries rejected a cache, because it would make a writable directory as trusted as genesis. The party's own key now signs it, together with the digest of genesis.
Whoever can forge that can already act as the party. A signature, unlike a MAC, also works with a token.

The cache holds the inode, size and both times of the history file and of the fetched links. If they differ, the files are read, and only links that the cache lacks are verified.
A file that changed in the last 2 s always counts as different, since a second write within one tick of the file system's clock could keep all four.
A history below 1 MiB gets no cache, and neither does a drill.

## Measured

CPU time of `lemark balance` with 2,000 members, in five alternating runs on a host with a load average of 34:

| Case | ms |
|---|---|
| No change | 68 to 92 |
| 40 changes, without the cache | 533 to 582 |
| 40 changes, with it | 98 to 109; 74 and 102 after one more |
| The first command after that change; one run | 185 |

The history has 11.3 MB, and the cache 534 KB, of which two copies of a configuration are 495 KB. Resident memory fell from 130 to 37 MB.
`compute_delta` indexes every offset of its base. The cache indexes every 61st, and so builds in about the time of one verification.

## What is still linear

- The first command after a change compares or rewrites the whole file, and a proposal file holds the whole history.
- Offline verifiers have no key, and Python, Java and replicas have no cache.
- Statements, evidence and BICs of branches read every configuration, and so expand every link. They skip only the verification.
- A change still costs a replica, and the history file, the whole configuration.

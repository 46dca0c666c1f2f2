# Testing against a replica that misuses its key

## How to build one

| Option | Result |
|---|---|
| A second implementation of the protocol | Not built: it would lag behind every change |
| A wrapper around `Environment` | It sees bytes but not the tree, so it cannot give a forged frame a correct root, and every forgery would stop at the root check |
| Source mutants | Only one is active at a time, and they are needed to remove the checks |
| A `MessageInterceptor` in `ReplicaOptions` (chosen) | Two null checks in production. The same attacks run in the simulator and in a real process |

A forged frame gets the root of its own leaves, and the adversary completes its certificate if followers co-sign. So
removing the member signature check commits the forged transfer. Where a later check also refuses the attack, as the
root does for a false outcome, the mutant fails only because the expected refusal is missing.

## What it found

| Attack | Before | Change |
|---|---|---|
| `pad_nonce_entry` | 4 KiB of the leader's choice committed | The body must have 9 bytes |
| `extend_unsigned_tail`, `flood_uncommitted_frames` | Followers kept every frame in memory | Limits of 2 and 4 times `max_uncommitted_bytes` |
| `withhold_certificates` | No follower's commit advanced, and the leader stayed | Followers time out the commit, across terms of the same leader |
| `split_off_minority` | Both victims refused every later leader, for good. Terms alone do not show such a divergence | After a refused frame of a later term, they restart from their commit, which the existing truncation rule allows |
| `disrupt_elections` | With seed 5, no leader in 30 simulated seconds | A new candidate ignores claims, and moving a voter's term counts toward distrust. Slowest of 40 seeds: about 3.3 s |
| `swap_sealed_segments` | The audit passed | It compares a manifest with its file name |

Two faults of the audit came from reading it. A forged certificate inside a frame ended the replay, so a leader could
hide its fork behind one. And it named every replica that had both co-signed and voted, although a bad leader can first
release honest signers with a valid divergence proof and then collect their votes. It now names only a single one.

The first `disrupt_elections` also answered pre-votes. That used up its own rate limit, and the election succeeded.

The fix was not enough. With `claim_absurd_term` at the same time, real processes had no leader for 12 s: refusals of
pre-votes pushed the replicas thousands of terms apart, and they distrusted a correct candidate for needing several
steps. Now each large step doubles the delay before that peer's next one, only a completed move counts toward distrust,
and a leader ignores claims for its first two election timeouts. Over 800 simulated handovers under both attacks, a
transfer settled after 103 ms at the median (the probe starts at 100 ms), and after 3.8 s at most.

## Not changed

- Refusing frames at the uncommitted limit would have let a leader fill the log to the limit and so block its
  successor. Followers wait instead, and a term's first frame is exempt.

## Removing the checks of the other positions

The network, the disk and a member are attacked on real processes, so their mutants need `lemark` and `lemarkd` built with them.
`scripts/test_removed_checks.py` does that outside the default build. Two of 19 removals passed their tests at first. Without the proof
of a stored snapshot, the attestation's signatures still refused it. Without the digests of sealed segments, the test's reads
did not return an edited leaf. Both tests now require the refusal in the replica's log. The audit has several checks behind each other, so its tests now name the one that must fire first.

`flood_uncommitted_frames` stopped detecting its mutant once followers subscribed to a successor early, because those
subscriptions raise the same stall counter. The limit now has its own counter.

## Fuzzing

Each target ran 600 s under ASan and UBSan on a loaded host, with checksums disabled and digests repaired. None failed.

| Target | message | frame | batch | receipt | log_segment | sealed_segment | snapshot | trace |
|---|---|---|---|---|---|---|---|---|
| Inputs, millions | 8.7 | 4.0 | 4.5 | 4.0 | 0.7 | 1.2 | 3.4 | 2.2 |

After the forwarding messages and the trace anchor were added, six targets ran again for 600 to 720 s on a starved host, without a
finding: `message` 1.8 million inputs, `batch` 0.9, `snapshot` 0.8, `trace` 0.5, `sealed_segment` 0.2 and `log_segment` 0.1. The
processes were suspended at times, which libFuzzer reported as timeouts; each such input replays in under 50 ms.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### What is stopped

| Attacker | Attempt | What stops it |
|---|---|---|
| Bad replica | Inject, alter or repeat a transfer | Members sign, and every replica executes |
| | Pay a UUID again when it is retried with a new `created_at`, or order two withheld attempts a window apart | Every replica [executes](../docs/execution.md) the transfer against the permanent set of used references |
| | Reorder the batches of a client library, or falsely report one as skipped | Each batch signs its [position](../docs/api.md#order), and a second replica confirms a skip |
| | Move ledger time | Followers refuse a time that falls, or is over 5 s ahead of their clocks and ahead of a majority's signed readings and of the time that has elapsed since a commit. They also [pace confirmed time](../docs/architecture.md#what-a-follower-accepts) |
| | Withhold frames, checkpoints or certificates | Followers leave the relay, or elect another leader within 25 election timeouts |
| | Lead, but ignore or refuse clients, or hold ledger time back | Origins [complain](../docs/trust-model.md#a-leader-that-does-not-serve-clients), and another leader is elected |
| | Lead, but delay batches, or omit snapshots or a governance proposal | Followers [complain](../docs/trust-model.md#a-leader-that-does-not-serve-clients) too |
| | Withhold a block, or send peers different ones | A frame names each [block](../docs/architecture.md#blocks) by digest, and its source supplies a missing one |
| | Send old or invalid groups, or flood peers with blocks | The leader throttles that origin (`origin_throttled`), and each sender of blocks has a quota |
| | Flood a peer with messages | Beyond an estimated fifth of the replica thread, the peer ignores it for 4 to 128 election timeouts and stops reading its connection (`peer_throttled`) |
| | Misstate a balance or a status, or omit entries of a feed | Clients [ask a second replica](../docs/trust-model.md#reads) |
| | Deny a co-signature in a read barrier | Clients send their newest receipted index, and the barrier [waits for one more voter](../docs/trust-model.md#reads) |
| | Fill the followers' memory | Lengths, decompression, send windows and uncommitted frames (1 GiB) are bounded |
| | Edit, drop or replay traces | The replica's key seals them, an anchor in the signer directory pins their end, and peers' traces cite their events |

Each refusal is a `reject_message` step in the trace, and counts in
`lemark_events_total{event="rejected_<message>_<reason>"}`. Correct replicas cause none, unless a leader has sent them different logs. The validator charges a
message that its sender's trace does not explain to that sender, so the verdicts of the others stay valid.

### Testing it

By default it accepts only loopback addresses. A test that has deployed a cluster on its own machines lists that cluster's
addresses, and runs the adversary on the machine of a stopped replica:

| With `--allow-address` | Rule |
|---|---|
| An entry | One IP address and port. Names, wildcards and ranges are refused, so no resolver is asked |
| The list | It holds the validator and every peer, after `[peer_addresses]`, loopback addresses too. For `network`, it also holds every peer address in `genesis.toml`. Otherwise the adversary exits before it opens a socket |
| A replica that joins later | It is contacted only if its address is in the list |
| Keys | Every position needs the replica's key file, and a bad replica's connections pin the configuration's TLS keys |
| Archives | Only directories, as without the list |

| Command | Runs |
|---|---|
| `build/release/bin/adversary_test` | Each attack of a bad replica on the simulator, and again with its check removed (`tests/adversary/attacks.toml`). `LEMARK_SEED_COUNT` adds seeds |
| `python3 -m pytest tests/adversary` | The three positions against real processes under load, the fork, and member isolation |
| `scripts/test_removed_checks.py` | Those tests again, each with one check of the network, the disk or a member removed (`tests/adversary/process_checks.toml`) |
| `scripts/fuzz.sh [SECONDS [TARGET...]]` | libFuzzer with ASan and UBSan on `message`, `frame`, `batch`, `plain_payment`, `receipt`, `log_segment`, `sealed_segment`, `snapshot` and `trace`. The target `signature` compares the Ed25519 verifier with libsodium |

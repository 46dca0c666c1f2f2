# Clients choose a nearby origin

## Problem

Once every replica takes writes, a client that still seeks the leader pays a round trip between sites and notices every election.
But the quorum no longer hides a slow replica: its clients wait for it. A plain timeout would fix that, and would also resend
everything during each election or overload. gRPC's poller and a connection from every busy client to every voter cost CPU too.

All figures are from one shared 32-core host at a load average of 70 to 215, in runs of 3 to 6 s. They compare designs at best.
Nothing here was measured on three sites.

## Decisions

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Distance | The least round trip of status polls, per site. It can double in 60 s | The kernel's TCP round trip, which ends at a proxy. A configured site |
| Who polls | One client per context | Every client: 14,000 connections for 2,000 clients |
| The first request | A random voter; polls start 30 ms later | Waiting for polls: seven handshakes for each short command |
| When an origin fails | It is silent, lags or lacks a leader in comparison with a majority, or leaves a batch unanswered while the majority's commit index rises. Suspensions for slowness are limited to one per second and two at once | A plain timeout |
| Returning | Probe the nearer replica, wait for the current one's answers, then switch | Switching at once, which stores duplicates |
| Format version 1 | The leader, at five times the pacing interval | Forwarding, which carries 8 MB/s there |

## Measurements

CPU of the client's threads per transfer, one signature each, 200 connections, 5,000/s, alternating against the same replicas:

| Client | us per transfer | Descriptors |
|---|---|---|
| gRPC, to the leader (334d13b) | 217, 144, 191 | 792 to 959 |
| Own HTTP/2, to origins | 163, 113, 139 | 217 to 315 |

The transport and the routing changed in one commit, so their gains are not separated. The goal, little more than the signature, is
missed. In a profile of `bank` at 5,000/s (369 us per transfer), signing was 8%, `send` 11%, waiting calls 12%, input 13% and TLS handshakes 30%.

`batched` at 1,000/s, one run each:

| Fault | p99 ms | Longest wait ms | Longest read ms |
|---|---|---|---|
| None | 42 | 71 | 45 |
| An origin paused | 54 | 126 | 59 |
| A followers' site paused | 69 | 148 | 165 |
| An origin stopped for 150 of every 180 ms | 52 | 137 | 199 |
| An origin killed | 49 | 157 | 336 |
| The leader paused, with two elections | 705 | 768 | 210 |

Python waited 173 to 194 ms when its origin was paused.

| Transfers/s, alternating | Release | Now |
|---|---|---|
| Gateway | 25,100, 34,000, 37,400 | 26,400, 34,700, 36,800 |
| `submit`, other references than UUIDs | 124,400, 124,900 | 110,300, 131,400 |
| `submit`, UUIDs, each of which is now looked up | 104,600, 115,900, 125,800 | 59,800, 60,900, 55,800 |
| Python list | 20,400, 23,100 | 21,600, 27,800 |
| Python list without `created_at`, which gains from grouped lookups | 245, 248 | 6,800, 7,100 |

## What went wrong

- The first `bank` runs collapsed, with 56% of the client's CPU in libcrypto. The guess was that clients moved too eagerly, so moves
  were spaced. The main cause was a keepalive counter that was never reset, which closed each connection after 3 s (a7def04).
  Counting the reasons for each new connection showed the reconnects, and also that a fixed probe timeout added handshakes to a backlog.
- Python's list fell to 16,000/s. It signed a batch only after the previous one was ordered. It now signs a full batch meanwhile.
- Resetting about 2,900 connections delayed `bank` transfers by up to 9.9 s. Clients of one thread and key now share a connection
  after a failure, and return to their own at one per answer timeout. Streams of reads stay on the shared one.
  The longest wait was then 4.5 to 6.0 s, and 2.5 to 6.8 s with a site paused, at load averages of 120 to 215. Runs without a fault had
  0.07, 1.4 and 2.3 s. So failover with 2,000 connections misses its target on this host, and the gain of sharing is unproven.
- Those returns competed with the handshakes that restore service. Postponing them for 3 s after a lost connection lowered the longest
  wait after a reset to 0.95 and 2.6 s.
- Two thirds of a client's handshake is the key exchange, because this host's OpenSSL configuration prefers P-384. Lemark follows
  the host's preference.

# Peer names and idle connections

## Problem

Asio resolves all names of an `io_context` on one hidden thread, and every connection attempt began with a lookup. So one slow name
delayed other peers, and a name server outage turned a short packet loss into a lost majority. The connect timeout covered the whole
address list, so an unresponsive first address hid the others.

## Options

- **c-ares** needs no threads, but ignores the host's name service configuration. Not built.
- **Connecting to all addresses at once** takes the first that accepts TCP, which may be the wrong server. Not built.
- **A detached thread per lookup, and one address per attempt** (chosen). Attempts use the known addresses and never wait. An
  unresponsive address costs half of `peer_timeout_ms`, once, because the address that authenticated is tried first afterwards.

Seconds until the replicas were healthy, in one run each with three replicas and a mock name server:

| Fault | Seconds |
|---|---|
| A replica moves, and its name follows | 0.65 |
| The first address of each name drops packets | 0.85 |
| Lookups of a stopped peer time out (measured from 0.5 s after a restart) | 0.01 |
| The name server stops, and the network drops packets for 1.5 s | 0.22 |

The C++ client also keeps each name's last addresses. Without them, a gateway that lost its connections during such an outage stayed down until its end.
Addresses are not stored, so a replica that restarts during a name server outage waits for its end.

The peer and monitoring ports refused new connections at their limits, which let idle ones lock everyone out. They now close the oldest
connection of the address that has the most.

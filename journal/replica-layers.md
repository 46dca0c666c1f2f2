# Replacing ReplicaContext by layers

## Problem

`ReplicaContext` exposed 28 components to one another. 18 were in one call cycle, 15 could take steps of `Consensus`, and two
hand-sorted lists of calls (ticks and progress) decided whether a component saw another's change. No piece of the data path could be
replaced without reading all of them.

## Options

| Option | Result |
|---|---|
| One protocol object with a variant per role, which returns a list of effects | Not built. A commit must reach the ledger before the next step reads its configuration, so the caller would have to apply the list between any two steps, which is an observer call with more copying. A former leader also keeps state (its successor, waiting handover requests) |
| One context per layer | Not built. It keeps the cycles inside each layer |
| **Constructor arguments, observers for the log's effects, and one interface of const queries upward** | Chosen |

A script derived each component's dependencies from its uses of the context, and reported the edges that pointed upward. They needed:

- `ProtocolLog`, which takes every step on the log and holds no frame, below `FrameLog`, which executes and stores;
- `HeartbeatHandler` above `Election`, with `LeaderMonitor` reduced to state below it;
- `LocalConditions` for the facts that the protocol reports or waits for, such as disk space and a running repair;
- answering batches from the log in every role (origins.md), which removed the proposer's callbacks into the service.

`Runtime::make_progress` runs the components to a fixed point, so their order affects only latency. Half of the simulator's seeds
shuffle it. The layer test checks the modules, that the components' includes have no cycle, and that only `protocol/` has a mutable `Consensus`.

## Wrong guesses

The first run failed every reconfiguration scenario, and the new chain of configurations looked guilty. The cause was an unrelated
check of weak keys, which refused the simulator's digest keys.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Modules

A replica is a set of components, each constructed from earlier ones, so their calls have no cycle. After every event they act on the
current state until nothing changes; the simulator shuffles their order. An earlier component learns of a later one only through a status struct with one writer
(`runtime/local_status.h`). `runtime/timeouts.h` has the timeouts that scale with `election_timeout`.

# The verdict after a lost trace tail

## Problem

A power loss takes the unsynced end of a trace and must raise no false alarm. A host that drops events must never get `valid`. The validator
cannot tell the two apart, and it answered both with the verdict `partial`, `valid: true` and exit status 0. So a script that read only `valid`
accepted a host that had hidden steps.

## Options

| Option | Result |
|---|---|
| A lost tail is a violation | Every real power loss charges a correct replica and stops pruning |
| Sync the trace before each send | It is the switch `sync_trace_before_send`. A destroyed disk still loses the trace |
| `valid: false`, no violation, exit status 3, and `--allow-partial` for a caller that knows of the loss | Chosen |

An unconfirmed tail counts the same, since without the anchor the host can remove uncited events. `lemark bench` fails only on a tail that is
lost during its run: a lost window stays in the report for good, and would otherwise fail every later run.

## What the stricter verdict exposed

- A kill between the write of a record and the update of the anchor left the tail unconfirmed, so a plain kill could rarely have given `valid: false`.
  That record is now dropped, at a restart and offline. Accepting it would let a host append one event of its own.
- The awaited events of a learner that did not stream yet counted as lost, like those of a replaced replica.
- An incident bundle had no anchors, so it could never be `valid`.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### The current period

`verdict` covers the ledger's whole life, so one destroyed disk leaves it `partial`. `periods` gives a verdict for each stretch of it.
A `partial` period holds the events that were not fully checked: the first of a process that follows an unbounded or unconfirmed
tail, those that cite such a tail or need a message from it, and, live, those around a silent replica. It ends once 1,000 events in a row
are fully checked. Beyond 256 periods, the oldest are merged. The current period starts after the latest such event.

Its verdict is `partial` while a replica is silent, or has not restarted with an intact signer state after a lost tail, unless
governors have removed it. Learners count too. The validator takes the replicas from the [configuration history](../docs/traces.md#live-operation).
A violation makes it `invalid`, and it then never ends. `--current-period` takes the exit status from this
verdict.

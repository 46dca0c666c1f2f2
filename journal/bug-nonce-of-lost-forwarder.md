# The validator charged a correct replica whose nonce came through a lost event

## Problem

Simulator seed 15086, one of 10,000, charged r1 with `was_nonce_unused` at its `suspect_signer`. That guard holds only until the leader's `append_nonce` is replayed,
so the draw must be replayed first. Citations usually give that order: the leader cites the follower that has forwarded the nonce, whose `forward_nonce` cites the requester.

## Cause

In the seed, r8 forwarded the nonce and then lost 13 trace events in a power loss, its `forward_nonce` among them. A citation of a lost event waits only for the rest of that
trace, so nothing ordered the leader's entry after r1's restart. A forwarder that is silent in a live validator breaks the chain in the same way.

The first guess was wrong: that a citation of an unread process counted as lost. The citation was of an event that really was lost, and r1's trace was complete in that range.

## Options

| Option | Result |
|---|---|
| Skip the guard after a lost tail | Loosens the check |
| The forwarded message carries the requester's stamp, and the leader cites that | A bad forwarder could forge a citation that is charged to the requester |
| Every `append_nonce` waits for the draw | The draw can be lost too, and a rare fault would slow every replay |
| **Only an `append_nonce` whose forwarder's event is absent waits** | Chosen |

It waits until the requester's trace is read that far and has no pending draw of that nonce (`src/validator/nonce_order.cc`). It then takes the path of rebuilt steps, so the events of a silent requester count as late.
If the draw cannot be replayed first, as when it cites an event after the entry, the entry is replayed and the guard fails as before.

## Evidence

`nonce_order_test.cc` delivers three traces in all six orders, with a bounded tail, a lost tail and a silent forwarder. With the wait disabled, 7 of its 12 cases and the seed fail. With it, all pass.
A silent forwarder alone did not fail, since ready events are replayed before any is rebuilt. It fails once the requester is stalled too, with a higher Lamport time.

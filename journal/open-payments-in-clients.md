# Open payments in the libraries, the gateway and payment files

Before the [liquidity queue](liquidity-queue.md), a receipt was final, and the code around it relied on that in three ways:

- `outcome != settled` meant rejected, and an empty reason code meant settled. An opening event has no reason code, so an unchanged pacs.002 writer reports it as `ACSC`.
- A saved or replayed receipt was the answer. An opening event stays valid after its payment has ended.
- No transfer executed after its duplicate window, so a later `XpryDtTm` needed no enforcement.

All three were found by reading. The choices below were reasoned, and only the chosen options were built and tested.

## An opening event is an identity, and the state is read

A retry, a lookup of a first use and a search all return the opening event. Updating each of them to return the final leaf would change the indexes that `duplicate_of` and the holds name.
So they keep the event, and one step before each answer reads the payment's current state: `Client::get_payment_status`, or `read_payment_status` in Python.
`describe_status` asserts that no opening event reaches a report without that state. A journal's opening receipts are never reused, so a rerun costs a request for each open payment.

## A queued original counts as paid

The rules for resends treat a rejected original differently: a flagged message with its `TxId` may be a reissue.

| Option | Consequence |
|---|---|
| Use the original's final state | A resend that was answered `PDNG` as a replay later becomes AM05, since the rules are evaluated again for each answer |
| Never replay a queued original | A resend gets `RJCT` while its payment can still settle, which invites a second payment |
| **Count it as paid** | The resend has the original's state at all times. A reissue of a cancelled payment needs new identifiers |

## Statuses

- A file with open and rejected transfers exits with 4. With 3, a script could pay everything again that had not settled.
- The gateway answers a cancellation that came too late with 409. With 200 and `"outcome": "settled"`, a caller that checks only the status would pay again.
- `resume_payments` takes the `pause_id` in Python and over HTTP, so that a caller resumes only the pause whose list it has checked.
- An instant payment never waits. Its deadline would become the expiry, and a missed one would be AM04 instead of AB03.

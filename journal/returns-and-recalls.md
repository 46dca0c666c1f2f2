# Returns and recalls

## Problem

Nothing linked a return to its payment, so one payment was returned twice. The state has no settled payments, and keeping them would cost every transfer.
A return must still be limited by an original of any age, and a disaster recovery can revoke that original. `docs/execution.md` in commit 0ed619c0 has the rules, and its `docs/treasury.md` the guide.

## Decisions

The alternatives were reasoned, and only the chosen column was built.

| Question | Built | Not chosen, and why |
|---|---|---|
| How does execution know the original? | The condition has its receipt file. A pool thread verifies it against the configuration history, which the state has and which refuses a revoked checkpoint | A lookup in history makes execution wait for archives. A certificate of the current configuration needs a second proof for each sealed segment, and a retry after each change |
| Where is the receipt? | In the condition, which is no part of the content | In the payload, a retry with a later certificate would get AM05 |
| Where is the total? | A partly returned payment has a record in memory. The last return replaces it by a permanent key on disk | The first design chained an event per return. That needs two entries for a request, and a search of history after each stale receipt. Records alone would grow for ever |
| What names the original? | Its transfer digest | A recovery reuses indexes |
| How does a reader see the link? | The leaf has operation 10, and the original's index in `detail`. A return is alone in its batch, so it needs no salt there | As operation 1 with a flag in the condition, old parsers of `operation` would keep working. But no receipt, feed or statement would prove the link, and a plain transfer with a pacs.004 would look the same |
| Recalls | Two commands with the same receipt. So only a party can send one, and the leaf says which it is | One `send_message` with an unchecked index lets any member write to any feed |
| A return's default reference | Derived from the original | With a random one, a repeated command pays a partial return twice |

- The limit on partly returned payments bounds memory. It never stops a whole return, or one that continues a partial one.
- An invalid receipt is a rejection, which uses up the reference. The commands look the payment up first, and send nothing without it.
- A camt.053 takes the original's identifiers from the original entry. The returning bank's message could name another payment.
- The names of the three messages' elements and the two camt reports were written without the schemas, and no test validates against one.

## The identity of a message

The first tools looked the payment up by its reference alone, and before the message's own reference. A test found nine defects. For example, a camt.056 cancelled another payment with the same `TxId`, and a pacs.004 paid on a rerun after its NOOR.
`RelatedSubmitter` now has two invariants.

1. **The message's own reference is looked up first**, and its first entry answers every resend. A message without a payment is sent without a receipt, so the ledger records NOOR. A hold would be a second entry, which a concurrent run could overtake.
2. **The payment has every identifier and party that the message names.** That reads the payment's payload, unless the message names only the reference. If the reference's first use matches as well as its latest, the answer is NOOR.

A return cannot have the fingerprints of a pacs.008: its condition permits no identity, and history does not index it. A scan of the feed since the payment has no bound.
The ledger itself stops a second return of more than half of a payment. A smaller one first writes a *claim*: a hold whose reference derives from the payment and the amount, and whose payload has the `RtrId`, the `MsgId` and the flag.
The numbering of holds orders concurrent senders, and AM05, AG09 and `--confirm-new` work as for a pacs.008. Such a return costs an entry and several sequential round trips, which were not measured.

## Measurements

`frame_benchmark`'s `batched` case under callgrind, in millions of instructions, one run each. It opens 1,000,000 accounts, and executes 256,000 plain transfers.

| Stage | Before | After | Change |
|---|---|---|---|
| `parse_batch_list` | 8,888 | 8,923 | +0.4% |
| `look_up_batches` | 10,286 | 10,289 | 0% |
| `execute_frame` | 7,168 | 7,225 | +0.8% |
| The whole program | 138,554 | 138,870 | +0.2% |

The throughput of returns was not measured. Each costs a replica the signature of its batch and those of one certificate.
300 seeds of `lemark-sim --returns` passed, and 80 with `--disasters`.

## Wrong guesses

- The first plan assumed that execution has only the current configuration, and had a protocol to refresh receipts. The state has the whole history.
- A restart replays its log without reading the stored keys, and assumes that a request with an entry has met none. ARDT is an entry that has met one.
  So a replica that restarted after a snapshot took its own committed frame for invalid. The unit tests and the tests on real clusters passed, and 12 of the first 100 seeds of `lemark-sim --returns` failed. A frame with an original now reads the keys.

## Open

- A message without `OrgnlUETR` does not find a payment that has a UETR. One with only `OrgnlTxId` is therefore refused. If another payment between the same parties has that `TxId` as its reference, and every further named identifier too, the message acts on it.
- Of a reference with three uses, the middle one is not compared. `payment return` without `--created-at` takes the latest use.
- A large return that is resent under another `RtrId` gets AM09, ARDT or AG09, not its first answer.
- No verifier compares a pacs.004 with its entry, so its verdict is `unchecked`.
- The model accepts a stated ARDT if it starts at a snapshot, whose permanent keys it does not read.
- A receipt from a removed configuration's keys verifies, here as everywhere. With a majority of those, a member can label its own payment as the return of an invented one.

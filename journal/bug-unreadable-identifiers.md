# A plain copy paid twice if its MsgId or TxId had an entity

**Found by** a tester (a model), on real processes, in the unreleased [rules of format version 5](bug-resend-keys-refuse-new-payments.md). All 12 copies with `&amp;`, `&apos;` or `Ü` in one of them paid again.

**Cause.** Execution read only literal ASCII, while an identity has the hashes of the parsed text. Each rule needed its own wildcard for the rest, and those of `MsgId` and `TxId` were missing.

**Invariant.** If the tools read a text for an element, `ElementScanner` returns that text or nothing. It returns nothing only for a repeated element or an encoding that it does not decode.
Literal ASCII takes the substring search as before, and any other spelling takes one pass of a tokenizer per element. A test compares both with libxml2 on generated elements.

An unreadable `MsgId` or `TxId` now matches that of any flagged payment of its amount, and a non-ASCII one of an unflagged payment. Only a payment with a non-ASCII identifier records a key for the latter.
The message key of version 4 still comes from the literal scan, so earlier frames execute as before. The audit's model does not read payloads, and is unchanged.

## Rejected

- **Wildcards for every identifier that is not literal ASCII.** Each payment with an identity would record three more keys, and a bank with `&` in its identifiers would get AM05 for new payments of an equal amount.
- **libxml2 in execution.** Its results depend on its version and on the installed encodings, so replicas could diverge.
- **The verifiers' `parse_message`.** It drops the white space around comments and CDATA sections, and decodes every single-byte encoding as ISO 8859-1, so its text can differ from the tools'.
- **Probing every `TxId` of a payload with several transactions.** One transfer could then cost the execution thread thousands of cache misses.

## What remains

- A copy whose payload has several transactions, or is in UTF-7, UTF-32 or EBCDIC, pays after an unflagged original with ASCII identifiers.
- An unreadable `TxId` has no permanent key, so beyond the matching horizon, or if it was created over 5 s after the flagged payment under another `MsgId`, the copy pays. So does an unflagged resend that follows it under a new `MsgId`.
- A recorded resend has no key for unreadable identifiers.
- In an encoding such as ISO 8859-5, a new plain payment gets AM05 if it differs only in non-ASCII identifiers from a recent payment with an identity and its amount.

**A regression.** A tester found that the fast path took the last date of a pacs.009, even that of its underlying transfer, while the tokenizer took the transaction's. A message with a comment and its copy then had different keys, and both paid.
The fast path now yields to the tokenizer if an `Undrlyg` or `SplmtryData` element precedes its result.

**Tests.** `PlainPaymentTest`, `ResendRaceTest`, and the expected failure in `test_unreadable_plain_copies.py`.

**Cost.** In `measure_payments`, with the old and the new binary sharing one core of a busy machine, in two pairs of runs: the execution thread's time per payment is within 1.3% (1.3 to 1.4 µs with an identity, 2.6 µs for a plain one).
The total CPU time, which includes the pool threads' scans, grew by 1 to 4% and by 4 to 5%. The tokenizer's time was not measured.

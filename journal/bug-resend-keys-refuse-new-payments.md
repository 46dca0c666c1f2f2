# The keys of resends refused new payments

**Found by** a tester (a model), on real processes, in the unreleased [rules of format version 5](bug-resends-pay-twice-in-130.md).

| What happened | Cause | Fix |
|---|---|---|
| A plain original paid after its flagged resend if its `EndToEndId` had an ampersand | An unreadable `EndToEndId` counted as absent | It matches any other, under any `MsgId`. The first fix covered only the plain payment's, and reading it showed the same gap for the flagged one's |
| A flagged payment never executed beside 1,000 plain payments per second of its amount | Each of them outdated its search | Only those with its `MsgId`, `TxId` or `EndToEndId` do. The search matches no others |
| The plain reissue of an expired or rejected payment got AM05 | The rule read uses that every entry records | It reads a key of `MsgId` and `TxId`, which only accepted payments and duplicates record |
| One flagged instalment without a settlement date stopped all later plain ones | Its key was permanent | The duplicate window bounds the match |
| After one flagged salary, the equal plain ones of its message got AM05 | With two `TxId`s, the key omitted the `InstrId` | It covers the `InstrId` |

## Rejected

- **Keeping the undated key only in the matching horizon.** On a busy ledger, that ends long before the duplicate window, and the original would pay again. The payment stores a permanent key for each day of the window instead.
- **Adding the creditor account to the key of salaries.** A library and the tools can resolve one agent to different accounts.

## What remains

- After a lost range, an undated recurring payment with a constant `TxId` gets AM05 until `reconcile`. Its permanent key requires a search, and the tools refuse every searched payment then. Keeping that key only in the horizon would let an unflagged resend pay twice.
- Plain salaries that share their `MsgId` and `EndToEndId`, and have no `InstrId`, still get AM05 after a flagged one.
- Plain payments of its amount still outdate a flagged payment's search if their `EndToEndId`s are equal, both absent, or unreadable, unless both have a `TxId`.
- The key of `MsgId` and `TxId` exists only for entries of version 5. By the code, a plain copy of an earlier entry pays again, as in 1.3.0.

**Tests.** `ResendRaceTest`, and the expected failure in `test_undated_payment_after_loss.py`.

**Cost.** A payment with an identity, a `MsgId` and a `TxId` has one more hash and one more record in the horizon. A plain payment has up to eight more hashes and one more record.
An undated flagged payment stores 11 permanent keys with the default window. The speed was not measured.

# A refusal named the wrong original

**Found by** a tester (a model), who followed the documented procedure after an AM05, and paid twice.

| What happened | Cause | Fix |
|---|---|---|
| The resend of a reissue named, or replayed, its cancelled or expired first attempt. A cancellation by that resend left the reissue open | The search read only opening events, and preferred the lowest index | It reads how each queued candidate has ended, and ranks an unpaid one last |
| The resend of this month's rent named the first instalment | The rank ignored the date, and a confirmation covers every earlier match | An equal date ranks first, and otherwise the latest entry. The refusal also lists eight further paid matches, and says if there are more |
| A refused `--confirm-new` paid when it was repeated | A withheld or lost payment has no hold, so the confirmation's own AM05 became the first refusal | On a ledger with a recovery, such a hold signs the deadline 1, and is confirmed only together with the original that it names |

**Rejected:** a confirmation that covers only the named match. One of 1,000 equal salaries would need 999 more references.

**Test.** `tests/integration/test_named_originals.py`.

**Cost.** One status read for each queued candidate, and a search in each rerun of a refused transaction. A resend that 1.3.0 has recorded keeps the original that it named.

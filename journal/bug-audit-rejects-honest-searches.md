# The audit rejected entries that execution had accepted

**Found by** a tester (a model), with a fuzzer of raw batches. Each case made `lemark audit` reject an honest ledger for good.

| Trigger | Cause | Fix |
|---|---|---|
| A `searched_id` whose term is the hash of an earlier fingerprint | The matching horizon has terms and hashes in one key space | From format version 5 on, a term's record has a tag that no transfer can write. The model accepts an absent term in frames of version 4 |
| A `searched_id` before a marker of release 1.2.0 | Execution records markers only from version 4 on, and the model counted all | The model follows execution. No real search ends there, since searches need version 4 |
| An audit from a snapshot, after a declared duplicate and a reuse with an earlier `created_at` | The model kept the duplicate's tentative record, because its time was later | A use that disproves a tentative record replaces it |

A comparison with the current term would not have been enough for the first: terms after a disaster recovery are large.

**Test.** `ModelAgreementTest`, which also compares both on 200 generated histories, from ten starts each.

**Cost.** The audit no longer finds a search of an absent term in a frame of version 4. A search from a term that ended before version 5 is repeated once.

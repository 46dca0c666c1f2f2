# A retry paid twice if its original was stored in another spelling

**Found by** independent testers (models) of the clients and of the history. Three cases were a documented limit.

**How it showed.** Release 1.0.0 stored a padded or upper-case reference, and the normalised retry settled too.

| Trigger | Cause | Fix |
|---|---|---|
| A false positive, or an incomplete filter | The origin reported one spelling, and the client looked up only that | A status query with `any_spelling` reads all, on the replica (`StatusReads`), so both clients and the payment files get it. The origin reports a certain use first |
| An upgrade, a new replica, a lost `spellings` file | No patterns meant no other spellings | The index records which entries it has scanned. Beyond them the replica redirects batches and fails lookups. A certified catalog states that it names every member with a pattern, and its signers verify that |
| Mixed case, a 17th pattern | No pattern yields them | They are listed one by one, up to a limit that refuses further ones |
| An uncommitted original | The leader's check of `lookup_index` compared bytes | The ledger keeps the normalised keys of recent variants, outside its replicated state. Every checked batch carries a `lookup_index`, and the leader drops it after a variant, also in the same frame |

**Designs that were dropped.**

- Execution under the normalised key, from format version 3 on. The Merkle root does not cover a frame's version, so a bad leader could have given replicas different states under one root.
  The audit's model would also have needed a rule over two partitions.
- A plain `lookup_index` for every batch. Each snapshot would have refused and reordered batches that wait, so `variants_only_flag` limits it to variants.
- Exceptions in the certified catalog. A member could grow it without bound. It names the member, and a new replica reads the leaves.
- Refusing checked batches at a leader with missing history. If that history is lost everywhere, the ledger would never pay again. So a leader
  whose sources are exhausted takes them, after the search of the last section.

**Cost.** Each replica reads all leaves once after the upgrade, and is not healthy until then. A new replica does so too if any member has a pattern, and redirects that member meanwhile.
A backfilling replica is no origin for the libraries, so after a disaster recovery, payments wait for one complete history. Each sealed segment rewrites the `spellings` file. Each checked batch has 8 more bytes to the leader, and each transfer one `is_normalized_reference` on a pool thread.
The file has version 2, which earlier releases ignore.

**Tests.** `tests/upgrade/test_spellings.py`, and `SpellingIndex` in `tests/unit/history/spelling_index_test.cc`.

## A lagging origin

An independent tester (a model) of this fix paused a follower across two snapshots. Its `lookup_index` then preceded the variants that the leader still had in memory, the leader found none, and the retry paid
again. Such an index is stale. The origin refuses the batch at its next resend if the index precedes its own snapshot, since a restarted leader has fewer variants than it has.
`retry_from_lagging_origin_is_refused_after_variant_left_memory` shows it.

## A replica that does not know the spellings yet

The same tester found two more cases. A wiped leader took writes once it had given up its sources, although its followers knew the spelling, so retries paid again during an outage of the archives. It now redirects while any
responding voter has the whole history. And a status with `created_at` was `unknown` at a replica that was still scanning; only `committed` is answered then. The cost is that such a replica answers no
status of an open transfer. `test_wiped_leader_denies_no_original_during_an_archive_outage` shows both.

## Lost history

A leader that had lost its `spellings` file, with history that no voter could supply, knew no pattern and paid a normalised retry. The duplicate window still has the hash of the padded reference.
A reference is at most 64 printable characters, so one that is not a UUID has at most 2,079 other spellings, and such a leader looks up all of them. The retry then gets no answer, since its receipt is lost too, and new payments settle.
A UUID already waited for the history.

The cost is that many lookups per transfer on a pool thread, until the history returns. Ending the search once the lost entries have left the window was dropped, because a reset of ledger time makes that moment uncertain.
`tests/upgrade/test_spelling_in_lost_history.py` shows it. As an expected failure it required an answer that is not settled; it requires the timeout, and an unchanged balance.

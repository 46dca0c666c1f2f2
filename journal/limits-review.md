# Attempts to refute the arguments that a known issue has no fix

The design for 1.3.0 called these known issues impossible to fix. An engineer who had not written the arguments attacked each one, by reasoning only.
Those that stand entirely moved to the [trust model](../docs/trust-model.md#limits-that-no-design-removes).

| Issue | Attack | Verdict |
|---|---|---|
| Reverted replicas, while all others are silent | A client's receipt can expose the loss, but only after it | Stands. It does not cover a replica that replies and is slow, which stays a known issue |
| One key forks seven voters | Any larger quorum gives up the third crash | Stands. [Fork proofs](fork-proofs.md) limit the damage |
| Several logs while a replica is down | A client's certificate would decide, but its absence proves nothing | Stands |
| One replica's false answer | Signed answers would give blame, not truth. Balances in the certified tree would prove a balance, but not its freshness | Stands |
| Release 1.0.0 on unguarded directories | No code of ours runs there | Stands |
| A complete clone of an archive | A fresh object exposes a clone that was taken earlier, but not one that is replicated until the switch | Stands only for replication |
| Entries before a lost frame | A manifest's frontier or a member's receipt could span the gap | Stands only without those |
| An `invalid` ID commits after a recovery | A surviving trace or signer state can show that the tail's term had ended, but not that it was replaced | Stands for one disk. More sources may decide |
| A leader omits a promotion or a nonce | Followers could pass a nonce on, as they do batches, and then complain | Refuted for nonces |
| False traces, and feigned power losses | It rests on the cost of signing each message. Signing a hash chain now and then would bound the disputed window | A trade-off, not an impossibility |
| A majority's disks fill with a frame in flight | Space that is reserved in advance stores the frame | Stands only if the reserve fails too |
| Overwritten bytes at the end of a log | The signer's mark tells whether a frame there was co-signed | Stands only if the signer directory is lost |
| A client knows only replaced replicas | A stable address in genesis could serve the history, which proves itself | Refuted where such an address exists |
| Callbacks that retry forever in `~Client` | None | Stands, but it concerns the library and not trust, so its row stays |

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Limits

| Further limit | Consequence |
|---|---|
| A leader orders every batch within about 9 s, or within 19 s while it imitates a full link | A correct leader can be as slow, so it stays. Operators must stop it |
| A leader sends useless bytes at over a quarter of the speed of its peers' links | That looks like large frames on [slow links](../docs/architecture.md#slow-links), so it can delay each commit by the time of 20 MiB: seconds at 1 Gbit/s, but minutes at 5 Mbit/s |
| A replica sends a large answer to a client slowly on purpose | That is what a [slow link](../docs/api.md#what-the-library-does) does, so it can delay a large group of lookups or transfers, or a page, by about half of the client's `timeout`. The C++ client and Python's lookups wait only if a second site is slow too |
| A leader sends a minority no frames | No majority can tell that from a broken link, so it stays. Those followers catch up from other voters |
| A learner that is being promoted answers the followers, but not the leader | That looks like an omitted promotion, and costs one election |
| Every majority needs a disk that has no space for a frame in flight, not even in its log segment | The frame may have a certificate, so reads fail until space is freed. The leader stays, and [health names the disks](../docs/architecture.md#slow-and-full-disks) |
| An origin or a leader reorders batches that sign no stream position, as those of release 1.2.0 | A debit can overtake its funding. Upgrade the client, or await a receipt before you send a batch that depends on it |
| A replica claims higher terms during elections | Elections can take seconds, and a replica that it has pushed ahead stays out of the quorum for up to 20 election timeouts per 1,024 terms |
| A replica sends large messages, asks for old data again and again, or forwards old batches | It uses its peers' bandwidth and transport threads, one disk read at a time per kind of request, and up to 8 MB/s of log through the leader |
| An origin sends an occasional block, and withholds the others | Frames that name them take one more round trip |
| A member sends identical batches to several origins at once | The leader charges the copies to those origins, so beyond 8 MiB/s of them, their other clients are slowed too |
| A read names its replica, or uses gRPC directly | An answer without a receipt then trusts that replica. So does the `pending` ID of a submission, which promises nothing |
| A peer alters a frame from before format version 4 in the history that it serves: its version, or a skipped transfer's result [where nothing contradicts it](../docs/history.md#backfill-and-repair) | Receipts stay correct, but the audit reports the receiver's directory, which must be fetched again |
| A host feigns a power loss | It hides a [bounded tail](../docs/traces.md#power-loss): no step behind a vote or a co-signature, but the unsynced answers to clients. The verdict stays `valid` and lists the window, so operators must confirm the power loss |
| A key holder records a message that it never received, or omits an answer to a client | Peer messages and answers are [not signed](finality-across-recovery.md#verdicts-with-a-compromised-replica). The first gives `invalid`, and the report names both replicas, so examine both. The second leaves no evidence in any trace |
| A second replica misbehaves after a violation | It gets only the local checks. The verdict stays `invalid` |
| A host removes the synced end of a trace, and restarts its replica | The files are those of a [restored volume](../docs/traces.md#restored-machines), so the verdict is `partial` and nobody is charged. Operators must confirm the restore |
| A host destroys the signer directory along with the trace | The verdict is [`partial`](../docs/traces.md#verdicts), with `valid: false` and the lost window. Nobody is charged |
| A payment was sent by a client of release 1.0.0 or 1.1.0, or before format version 3 | That attempt has no signed condition, so a bad origin or leader can execute it after another attempt's duplicate window. A retry with the original `created_at` is safe. So is an upgraded client's retry of a payment that has been committed for 1 s |
| A reference that is not a UUID was stored with surrounding spaces, and is retried without them and with a `created_at` | Only the origin compares the [spellings](../docs/history.md#spellings), so a bad one can pay it again |
| A batch is from a 1.0.0 client, or from before [format version 2](../docs/formats.md#format-versions) | A creditor in it can test guesses of the batch's other transfers against its evidence file, and before version 2 against its receipt too. A random value in their references or payloads, such as a UETR, prevents that |
| A creditor sees the debtor account's sequence number, and in an evidence file the batch's size | It learns how many transfers the debtor makes |
| Disks and archives are not encrypted, and every replica sees every transfer | Hosts can read all business data |

### Limits that no design removes

In each row, two runs look the same to those who must decide, and one of them requires progress. The [journal](limits-review.md) has the attempts to refute these arguments.

| Limit | Argument | Do this |
|---|---|---|
| A receipt is lost if replicas are reverted, and none that kept the entry [starts within 4.8 s and replays its log within 10 minutes](../docs/architecture.md#new-connections). A client that shows its certificate to a reverted signer in that time prevents it too. The loss takes two reverted disks, one reverted memory or a false `confirm-state`. A joint snapshot of a majority with its connections does not wait at all | The running replicas have the state of a run in which nothing more committed and the others crashed, or one of them feigns a replay. That run must resume | Never resume a memory snapshot. Follow the [steps for a restore](../docs/operations.md#after-a-restore-from-a-snapshot) |
| Entries in a [lost range](../docs/history.md#lost-ranges) have no receipts, and a resend of a payment among them can be paid again | Lost entries may have had any content, so no proof spans them, and any payment may be among them. Waiting would stop flagged payments for good | Before governors sign the range, look for another copy. Check resends of that period against your own records |
| History is lost if a complete clone of every archive takes its URL, server name or device ID, and all those clones are later destroyed | A replicated bucket or a cloned pool [answers every request](storage-identity.md#complete-clones) as its original would, and eviction to the original must continue | Keep a clone until the original is [adopted](../docs/history.md#identity-of-an-archive) and filled again |
| An ID that was answered `invalid` commits in a disaster recovery whose sources all precede that answer | The sources are those of a run in which that entry [has a receipt](finality-across-recovery.md#an-invalid-id-that-commits) | Retry under the same reference, which pays once. Read your feed from the range that the proposal names |
| A transfer that was answered `expired` executes after a disaster recovery, if the lost ledger ran for a whole duplicate window with wrong clocks, or took steps of up to 60 s whose sum exceeds the time until the recovery | That ledger saw [an outage, or idle periods](finality-across-recovery.md#an-expiry-during-a-lost-clock-step), after which transfers must expire. The sources are those of a run in which the transfer settled | Pass `recovery prepare` a `--duplicate-window` that is shorter by the error of the clocks, or else of a few seconds. Lengthen it afterwards |
| A cancelled payment whose opening a recovery has lost is paid if it is resent without `--mode queue`, or with a new `created_at` after its member has resumed | The request and the sources are [those of a payment that is owed](liquidity-queue.md#a-cancellation-that-is-lost-with-its-opening) | [Cancel it again](../docs/treasury.md#suspension-and-disaster-recovery) before you resume |
| No reset undoes the time of a recovery if the clocks of `prepare` and of all signing governors were ahead | They see a run in which that time was right, and transfers had expired until then | Recover again |
| One misused key forks seven voters, or makes a read without `min_commit_index` stale | Each three beside the key holder see the run in which the other three crashed | Run eight voters |
| Payments stop if a leader sends several logs while another replica is down | That replica may have co-signed any of them | Start it |
| A `pending` ID, or one replica's answer without a receipt, can be false | Nothing certifies it | Rely on receipts, or on [two replicas](../docs/trust-model.md#reads) |
| Release 1.0.0 damages or misreads directories of format version 2 that only 1.1.0 has opened | Neither program can change | Start a later release on them once |

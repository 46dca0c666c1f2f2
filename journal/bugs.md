# Bugs

Each entry records one bug of release 1.1.0 or later: who found it, how it showed, its cause, the fix with the attempts that failed, its cost, and its test.
[cost-of-version-3](cost-of-version-3.md) and [cost-of-version-5](cost-of-version-5.md) time the fixes together.

## Storage, rollbacks and upgrades

| Entry | Bug |
|---|---|
| [bad-snapshot-discards-log](bug-bad-snapshot-discards-log.md) | One bad snapshot piece cost a replica its intact log |
| [conditional-batch-during-upgrade](bug-conditional-batch-during-upgrade.md) | An upgraded follower sent release 1.0.0 a message that it cannot read |
| [damage-in-two-log-files](bug-damage-in-two-log-files.md) | Damage in two log files made a start fail |
| [lone-replica-confirmed-itself](bug-lone-replica-confirmed-itself.md) | A ledger's only replica confirmed itself |
| [older-build-destroys-log](bug-older-build-destroys-log.md) | An older build started on an upgraded ledger, and destroyed its log and signer state |
| [outdated-volatile-record](bug-outdated-volatile-record.md) | A volatile record that had missed saves confirmed a reverted state |
| [reverted-to-earlier-build](bug-reverted-to-earlier-build.md) | A machine that was reverted to an earlier build counted in quorums |
| [signer-rollback](bug-signer-rollback.md) | A replica that was rolled back in place voted at once |
| [snapshot-build-in-replay](bug-snapshot-build-in-replay.md) | A snapshot build at the end of the replay stopped every start |
| [snapshot-without-version](bug-snapshot-without-version.md) | A replica with only a snapshot assumed format version 1 |
| [split-format-view](bug-split-format-view.md) | A follower used format version 2 before its leader |
| [unchecked-start](bug-unchecked-start.md) | A start neither synced nor checked the files that it found |
| [unreadable-block](bug-unreadable-block.md) | An unreadable block or a full copy-on-write disk stopped a replica without a repair or a message |
| [full-disks-stop-reads](bug-full-disks-stop-reads.md) | A frame that a majority had no space for stopped all reads (partly open) |
| [full-volumes-stop-replicas](bug-full-volumes-stop-replicas.md) | Full volumes stopped replicas and their starts |
| [slow-disk-after-reboot](bug-slow-disk-after-reboot.md) | After a reboot, one slow disk stopped all commits |

## History and archives

| Entry | Bug |
|---|---|
| [adjacent-damaged-manifests](bug-adjacent-damaged-manifests.md) | Two adjacent damaged manifests were never rebuilt from the log |
| [catch-up-never-ends](bug-catch-up-never-ends.md) | A returning replica fetched snapshot after snapshot |
| [damaged-pieces-after-a-fetch](bug-damaged-pieces-after-a-fetch.md) | A replica with several damaged snapshot pieces reloaded for each, and could die silently |
| [adoption-blocks-new-volume](bug-adoption-blocks-new-volume.md) | Adopting a new bucket made a replica refuse its new volume |
| [altered-history-spreads](bug-altered-history-spreads.md) | An edit on one host's disk spread to a correct replica |
| [archive-fault-outlasts-itself](bug-archive-fault-outlasts-itself.md) | One archive's fault stopped starts and feeds, or outlasted its repair |
| [backfill-under-message-loss](bug-backfill-under-message-loss.md) | Lost messages slow a backfill |
| [btrfs-clone-counts](bug-btrfs-clone-counts.md) | A block-level clone of a Btrfs archive counted as the archive |
| [clone-test-keeps-mount](bug-clone-test-keeps-mount.md) | The test of a cloned Btrfs archive failed now and then |
| [certification-stops](bug-certification-stops.md) | After a rolling restart, the certified catalog stopped growing |
| [eviction-after-note](bug-eviction-after-note.md) | A replica evicted the last good copy because of another replica's note |
| [indexer-without-certificate](bug-indexer-without-certificate.md) | A replica crashed while it indexed skipped commits |
| [late-archive-write](bug-late-archive-write.md) | A write that had timed out overwrote another archived object |
| [sealing-delay-fills-disk](bug-sealing-delay-fills-disk.md) | Delayed segments filled a disk's reserve |
| [local-error-ends-backfill](bug-local-error-ends-backfill.md) | A local disk error counted as a lost archive object |
| [outage-stops-uploads](bug-outage-stops-uploads.md) | One archive's outage stopped the uploads to the other |
| [reference-check-reads-archive](bug-reference-check-reads-archive.md) | The check of references read catalog pages from the archives |
| [refill-ends-with-replicas](bug-refill-ends-with-replicas.md) | A pending refill ended with the replicas that held it |
| [refill-stalls](bug-refill-stalls.md) | One outage or one unreadable segment stopped the refill of a new archive |
| [refill-starves-uploads](bug-refill-starves-uploads.md) | A refill made uploads fall behind |
| [removed-catalog-file](bug-removed-catalog-file.md) | A catalog file that was removed from a running replica stopped its sealing |
| [replaced-archive-never-filled](bug-replaced-archive-never-filled.md) | Scrubbing never returned to old segments, so a replaced archive stayed incomplete |
| [s3-listing-and-retries](bug-s3-listing-and-retries.md) | An empty page ended an S3 listing, and some transient failures were not retried |
| [single-copy-certified](bug-single-copy-certified.md) | The catalog certified segments that one archive held, and adoption trimmed the log unverified |
| [skipped-history-on-idle-ledger](bug-skipped-history-on-idle-ledger.md) | An idle replica never indexed the commits that it had skipped |
| [undated-bucket-not-filled](bug-undated-bucket-not-filled.md) | An upgrade did not fill a bucket whose server sends no `Last-Modified` |
| [unreadable-receipt-lead](bug-unreadable-receipt-lead.md) | One receipt seemed unreadable after the loss of one archive |
| [unreadable-s3-object](bug-unreadable-s3-object.md) | An object that its S3 server refused to serve was never repaired |
| [uploader-confirms-own-edit](bug-uploader-confirms-own-edit.md) | A host confirmed the edited segment that it had uploaded |
| [uploads-out-of-order](bug-uploads-out-of-order.md) | Archives had temporary gaps under plain load |
| [wrong-storage-counted](bug-wrong-storage-counted.md) | A bare mount point, a copy of an archive or a scratch bucket counted as a copy |
| [large-segment-manifest](bug-large-segment-manifest.md) | A segment of many markers could not be read back |
| [lost-range-stops-intact-requests](bug-lost-range-stops-intact-requests.md) | One lost range stopped requests for intact entries |
| [refill-gauge](bug-refill-gauge.md) | The gauge reported an empty archive as filled |
| [unknown-lifecycle-rules](bug-unknown-lifecycle-rules.md) | Unknown lifecycle rules counted as harmless, and a bucket without rules as an outage |
| [wrong-status-of-lost-payment](bug-wrong-status-of-lost-payment.md) | A lost payment had a wrong status |

## Disaster recovery and audit

| Entry | Bug |
|---|---|
| [audit-lost-entries](bug-audit-lost-entries.md) | The audit misjudged whether a directory had lost entries |
| [audit-of-archives](bug-audit-of-archives.md) | The audit did not verify `--archive`, and let it hide a rollback |
| [backup-with-gap-valid](bug-backup-with-gap-valid.md) | The audit called a backup with a gap in its log `VALID` |
| [damage-read-as-end](bug-damage-read-as-end.md) | Recovery and audit took damage for the end of the ledger |
| [discarded-reference-tables](bug-discarded-reference-tables.md) | After a recovery, a replica adopted reference tables of discarded entries |
| [disk-excuses-lost-frames](bug-disk-excuses-lost-frames.md) | A disk without a segment excused its loss in an archive |
| [expiry-after-recovery](bug-expiry-after-recovery.md) | An expired transfer executed after a disaster recovery |
| [guard-fails-resumed-audit](bug-guard-fails-resumed-audit.md) | A resumed audit failed every replica during an upgrade |
| [ids-across-recovery](bug-ids-across-recovery.md) | Transaction IDs across a disaster recovery |
| [lost-and-found](bug-lost-and-found.md) | Audit and recovery failed on the root of an ext4 volume |
| [recovery-drops-unreached-snapshot](bug-recovery-drops-unreached-snapshot.md) | A recovery dropped a snapshot that the archives did not reach |
| [recovery-across-unarchived-gap](bug-recovery-across-unarchived-gap.md) | A recovery across one lost frame served no entry before the snapshot |
| [backfill-replaces-frontier](bug-backfill-replaces-frontier.md) | After two lost ranges, no replica rebuilt the later entries |
| [recovery-ignores-certified-catalog](bug-recovery-ignores-certified-catalog.md) | A recovery listed no loss although a certified catalog proved one |
| [snapshot-path-hides-catalog](bug-snapshot-path-hides-catalog.md) | A recovery ignored the catalog beside a snapshot directory |
| [recovery-drops-pending-change](bug-recovery-drops-pending-change.md) | A recovery kept the governance entry of a freeze, but dropped the freeze |
| [recovery-repeats-superseded-change](bug-recovery-repeats-superseded-change.md) | A recovery preferred an uncommitted key rotation to the committed one |
| [recovery-drops-changes-of-snapshot](bug-recovery-drops-changes-of-snapshot.md) | A recovery dropped a freeze that only an unreached snapshot showed |
| [audit-skips-symbolic-links](bug-audit-skips-symbolic-links.md) | Audit and recovery skipped what was behind a symbolic link |
| [recovery-skips-disk-beside-log](bug-recovery-skips-disk-beside-log.md) | Audit and recovery skipped a source beside an unrelated `log` directory |
| [archive-read-on-wrong-branch](bug-archive-read-on-wrong-branch.md) | Audit and recovery followed the wrong branch of an archive |
| [second-recovery-revives-rotated-key](bug-second-recovery-revives-rotated-key.md) | A second recovery revived a rotated key and a removed auditor |
| [recovery-copies-revoked-certificate](bug-recovery-copies-revoked-certificate.md) | A recovery copied a snapshot whose certificate an earlier one had revoked |
| [outdated-history-of-recovery](bug-outdated-history-of-recovery.md) | With an outdated history, `recovery prepare` resumed on a discarded branch |
| [regressions-of-branch-selection](bug-regressions-of-branch-selection.md) | The fixes for repeated recoveries chose a wrong branch or key, and refused intact files |
| [audit-of-discarded-recovery](bug-audit-of-discarded-recovery.md) | The audit fails an intact disk of a discarded recovery |
| [recovery-skips-sources](bug-recovery-skips-sources.md) | Audit and recovery skipped a source below a name of 13 digits |
| [backfill-drops-started-segments](bug-backfill-drops-started-segments.md) | A backfill never installed the segments after a lost one |
| [recovery-ignores-newer-manifests](bug-recovery-ignores-newer-manifests.md) | A second recovery across a gap ignored every manifest |
| [lost-segment-stops-payments](bug-lost-segment-stops-payments.md) | After a recovery without one old segment, no payment with a UUID settled |
| [overlapping-backup-valid](bug-overlapping-backup-valid.md) | The audit called a backup `VALID` from which no ledger could start |
| [recovery-by-first-release](bug-recovery-by-first-release.md) | Every entry after a recovery by release 1.0.0 counted as discarded |
| [recovery-leaves-archive-empty](bug-recovery-leaves-archive-empty.md) | After a disaster recovery, a replaced archive stayed incomplete |
| [recovery-misses-other-branch](bug-recovery-misses-other-branch.md) | A recovery overlooked proof of another branch |
| [recovery-revives-revoked-key](bug-recovery-revives-revoked-key.md) | A disaster recovery brought a revoked key back |
| [recovery-trusts-archive](bug-recovery-trusts-archive.md) | A recovery left entries to a corrupt archive copy |
| [restore-over-existing-files](bug-restore-over-existing-files.md) | Backups were `INVALID` after a restore over a directory that was not empty |
| [state-from-before-recovery](bug-state-from-before-recovery.md) | Keys, disks and proofs from before a disaster recovery |
| [stale-tail-replaces-damage](bug-stale-tail-replaces-damage.md) | A deposed leader's tail passed as the copy of damaged records |
| [audit-after-fork](bug-audit-after-fork.md) | A ledger that was recovered from a fork failed every audit |
| [audit-rejects-honest-searches](bug-audit-rejects-honest-searches.md) | The audit rejected entries that execution had accepted |
| [audit-with-many-queues](bug-audit-with-many-queues.md) | The audit is slower than a ledger with many queues |
| [cancelled-payment-after-recovery](bug-cancelled-payment-after-recovery.md) | A cancelled payment is paid after a disaster recovery |
| [resume-releases-unlisted-resend](bug-resume-releases-unlisted-resend.md) | `payment resume` released a resend that no list had shown |
| [expired-transfer-after-recovery](bug-expired-transfer-after-recovery.md) | An expired transfer executes after a disaster recovery |
| [fork-reported-as-corrupt-memory](bug-fork-reported-as-corrupt-memory.md) | A fork was reported as corrupt memory |
| [gateway-answers-across-recovery](bug-gateway-answers-across-recovery.md) | The gateway returned revoked receipts, and those of other payments, across a disaster recovery |
| [reconcile-table](bug-reconcile-table.md) | `reconcile` took a table's rows for references |
| [reference-lists-exhaust-memory](bug-reference-lists-exhaust-memory.md) | Reference lists exhausted the replicas' memory |

## Payment files and resends

| Entry | Bug |
|---|---|
| [csv-comma-before-reference](bug-csv-comma-before-reference.md) | An unquoted comma in an amount paid a wrong amount |
| [csv-zero-block](bug-csv-zero-block.md) | A block of zero bytes hid rows of a CSV file |
| [csv-moved-value-date](bug-csv-moved-value-date.md) | A row without its empty payload settled before its value date |
| [csv-compact-date-in-short-row](bug-csv-compact-date-in-short-row.md) | A short row with the date `31JAN2099` settled before that date |
| [csv-invoice-number-refused-as-date](bug-csv-invoice-number-refused-as-date.md) | A short row with the payload `MAR123456` was refused |
| [octal-options](bug-octal-options.md) | An option with a leading zero was read as octal |
| [csv-error-value-as-reference](bug-csv-error-value-as-reference.md) | A spreadsheet's error value settled as a reference |
| [database-failure-after-opening](bug-database-failure-after-opening.md) | A database that failed after opening stopped payment files |
| [final-status-of-resend-changes](bug-final-status-of-resend-changes.md) | The final status of a resend changed |
| [flagged-messages-block-gateway](bug-flagged-messages-block-gateway.md) | Flagged messages stopped a gateway's payment files for minutes |
| [flagged-rerun-of-unpaid-file](bug-flagged-rerun-of-unpaid-file.md) | The flagged rerun of an unpaid file pays only one of its similar messages |
| [flagged-resend-after-incomplete-search](bug-flagged-resend-after-incomplete-search.md) | On a busy account, a flagged resend paid twice |
| [one-entry-twice-in-report](bug-one-entry-twice-in-report.md) | Two transactions of one message got `ACSC` with one entry |
| [forged-alias-entry](bug-forged-alias-entry.md) | A payer made another party's lookup report an unpaid reference as settled |
| [full-state-directory](bug-full-state-directory.md) | A full disk under the state directory stopped every command |
| [gateway-healthy-with-one-replica](bug-gateway-healthy-with-one-replica.md) | The gateway was healthy while its reads failed |
| [journal-receipt-of-other-transfer](bug-journal-receipt-of-other-transfer.md) | A rerun gave a transfer the saved receipt of another |
| [one-row-fails-paid-file](bug-one-row-fails-paid-file.md) | One row's permanent error hid the payments of its file |
| [original-after-its-resend](bug-original-after-its-resend.md) | An original paid again after its flagged resend |
| [original-beyond-the-search](bug-original-beyond-the-search.md) | A resend paid again if its original preceded the search |
| [own-retry-of-file](bug-own-retry-of-file.md) | The first run of a file reported its own payments as replays |
| [payment-file-parsers](bug-payment-file-parsers.md) | Payment files were read as other payments |
| [payment-in-flight-at-recovery](bug-payment-in-flight-at-recovery.md) | A payment in flight at a recovery paid beside its resend |
| [placeholder-message-id-with-other-creditor](bug-placeholder-message-id-with-other-creditor.md) | With the `MsgId` `NONREF`, a resend with a corrected creditor paid twice |
| [receipt-files-not-synced](bug-receipt-files-not-synced.md) | After a power loss, a complete report had empty receipt files |
| [rejected-row-of-suspended-member](bug-rejected-row-of-suspended-member.md) | A CSV row that was reported as AM05 was paid by a rerun |
| [rerun-after-governance](bug-rerun-after-governance.md) | A paid file could not be rerun after a branch's admission or a suspension |
| [resend-beside-executable-refusal](bug-resend-beside-executable-refusal.md) | A resend paid twice beside a refused resend with another date |
| [resend-beside-new-doubtful-match](bug-resend-beside-new-doubtful-match.md) | A settled resend got AM05 beside a transaction that resembled its original |
| [resend-beside-original-with-other-date](bug-resend-beside-original-with-other-date.md) | An expired original hid its settled resend from that resend's copy |
| [resend-beside-refused-transaction](bug-resend-beside-refused-transaction.md) | A resend paid twice beside a transaction that had got AM05 |
| [resend-comparisons](bug-resend-comparisons.md) | Flagged resends got a sibling's receipt, or were refused |
| [resend-date-under-original-message-id](bug-resend-date-under-original-message-id.md) | A resend under its expired original's `MsgId` left no record of its date |
| [resend-from-another-host](bug-resend-from-another-host.md) | A resend from another host paid twice |
| [resend-identity](bug-resend-identity.md) | ISO 20022 resends paid twice, or got another payment's answer |
| [resend-of-renewed-transaction-id](bug-resend-of-renewed-transaction-id.md) | A resend paid twice if an expired attempt of its original had another `TxId` |
| [resend-paired-with-other-creditor](bug-resend-paired-with-other-creditor.md) | A resend was paired with an equal transaction of another creditor |
| [resends-across-recovery](bug-resends-across-recovery.md) | Resends paid twice after a disaster recovery |
| [revoked-copies-cancel-each-other](bug-revoked-copies-cancel-each-other.md) | After a recovery, two flagged copies cancelled each other |
| [revoked-receipts-in-other-journal](bug-revoked-receipts-in-other-journal.md) | A rerun under a new key named no revoked transfer |
| [search-from-index-forgotten](bug-search-from-index-forgotten.md) | `--search-from-index` did not hold for later runs |
| [sibling-claims-original](bug-sibling-claims-original.md) | A resend with a new date paid twice beside another payment with equal values |
| [flagged-message-quadratic](bug-flagged-message-quadratic.md) | One recurring payment made the time of a flagged message quadratic |
| [status-after-expired-doubtful-resend](bug-status-after-expired-doubtful-resend.md) | A paid resend had the status `unknown` after an attempt had got DT01 |
| [status-of-late-uuid-resend](bug-status-of-late-uuid-resend.md) | A settled UUID had the status `expired` |
| [status-of-resend-without-uetr](bug-status-of-resend-without-uetr.md) | The status of a resend without its UETR went from `expired` to `committed` |
| [submit-across-recovery](bug-submit-across-recovery.md) | A run that spanned a disaster recovery reported revoked transfers as settled |
| [submit-claims-unsent-resend](bug-submit-claims-unsent-resend.md) | `submit` claimed to have resent another file's revoked transfer |
| [two-unused-references](bug-two-unused-references.md) | A payment with two references without an entry paid under both |
| [uetr-of-resend-pays](bug-uetr-of-resend-pays.md) | The UETR of a resend paid again from another host |
| [debit-overtakes-failed-funding](bug-debit-overtakes-failed-funding.md) | Later transfers of a file passed one that had failed |
| [identifiers-in-reports](bug-identifiers-in-reports.md) | Reports named a payment by another identifier than its message |
| [outdated-bics-in-payload-check](bug-outdated-bics-in-payload-check.md) | A command paid the former holder of a BIC |
| [refusal-before-lookup](bug-refusal-before-lookup.md) | A settled payment was refused after a BIC had moved, or after a reset of ledger time |
| [refusal-names-the-wrong-original](bug-refusal-names-the-wrong-original.md) | A refusal named the wrong original |
| [rejected-queue-row-pays](bug-rejected-queue-row-pays.md) | A row that the mode `queue` had rejected paid in a rerun without it |
| [resends-pay-twice-in-130](bug-resends-pay-twice-in-130.md) | Five resends that paid twice in 1.3.0 |
| [resend-keys-refuse-new-payments](bug-resend-keys-refuse-new-payments.md) | The keys of resends refused new payments |
| [unreadable-identifiers](bug-unreadable-identifiers.md) | A plain copy paid twice if its `MsgId` or `TxId` had an entity |
| [unpaid-row-keeps-receipt-file](bug-unpaid-row-keeps-receipt-file.md) | An unpaid row kept the settled receipt file of an earlier payment |
| [wrong-answers-to-resends](bug-wrong-answers-to-resends.md) | Wrong answers to resends and concurrent attempts |

## Clients and requests

| Entry | Bug |
|---|---|
| [abandoned-batch-in-transit](bug-abandoned-batch-in-transit.md) | An abandoned batch executed after its limit, because time in transit did not count |
| [abandoned-batches](bug-abandoned-batches.md) | Abandoned batches executed after the documented limits |
| [balance-comparison-livelock](bug-balance-comparison-livelock.md) | The balance of a busy account was not read after a short fault |
| [client-configuration-and-outputs](bug-client-configuration-and-outputs.md) | Clients missed later configurations, and output options replaced proofs |
| [client-destructor-retries](bug-client-destructor-retries.md) | A callback that always retried blocked the C++ client's destructor |
| [client-destructor-branching-retries](bug-client-destructor-branching-retries.md) | A callback that retried twice blocked the C++ client's destructor |
| [client-port-accepts-old-tls](bug-client-port-accepts-old-tls.md) | The client port accepted TLS 1.2 |
| [client-slow-download](bug-client-slow-download.md) | A client discarded answers that were still arriving |
| [gateway-after-state-directory-loss](bug-gateway-after-state-directory-loss.md) | A running gateway failed after the loss of its state directory |
| [only-attempt-reported-as-replay](bug-only-attempt-reported-as-replay.md) | A payment's only attempt was reported as a replay |
| [outdated-lookup-retries](bug-outdated-lookup-retries.md) | `submit` gave up after ten outdated lookups |
| [python-debit-overtakes-postdated-funding](bug-python-debit-overtakes-postdated-funding.md) | A Python debit overtook the postdated funding of its list |
| [python-resend-order](bug-python-resend-order.md) | The Python client resent its batches in any order |
| [slow-site-holds-reads](bug-slow-site-holds-reads.md) | A slow site held a client's reads |
| [slow-link-to-one-site](bug-slow-link-to-one-site.md) | A client on a slow link discarded every answer while it reached only one site |
| [two-slow-sites](bug-two-slow-sites.md) | Two slow sites held a client's reads |
| [lookup-group-size](bug-lookup-group-size.md) | A fixed group size hid a slow link |
| [cancelled-pages-on-slow-link](bug-cancelled-pages-on-slow-link.md) | A feed's page timed out on a slow link that could carry it |
| [client-slow-link](bug-client-slow-link.md) | A client took its own upload for a replica's silence |
| [command-contracts](bug-command-contracts.md) | A command's status or answer disagreed with what it had done |
| [gateway-mismatched-tls-key](bug-gateway-mismatched-tls-key.md) | The gateway started with a TLS key that was not its certificate's |
| [gateway-outdated-configuration](bug-gateway-outdated-configuration.md) | The gateway judged a request by an outdated configuration |
| [lagging-replica-refusals](bug-lagging-replica-refusals.md) | A replica that was behind gave final refusals |
| [polls-delay-reads](bug-polls-delay-reads.md) | A member's polls and refusals delayed its other reads |
| [one-party-displaces-reads](bug-one-party-displaces-reads.md) | One party's reads displaced those of the others |
| [own-rejection-as-replay](bug-own-rejection-as-replay.md) | A call marked its own new AM05 entry as a replay |
| [payload-of-revoked-receipt](bug-payload-of-revoked-receipt.md) | Python returned another payment's payload for a revoked receipt |
| [payment-missing-from-report](bug-payment-missing-from-report.md) | A client made a payment and reported otherwise |
| [postdated-transfers-fill-window](bug-postdated-transfers-fill-window.md) | Postdated transfers held up a gateway's other payments |
| [python-close](bug-python-close.md) | `Client.close()` made other threads raise `ValueError` |
| [python-far-replicas](bug-python-far-replicas.md) | The Python client could not pay at a round trip above 250 ms |
| [python-feed-start](bug-python-feed-start.md) | `watch_transfers(None)` skipped payments before its first `next()` |
| [python-fork](bug-python-fork.md) | A Python client hung after `fork()` |
| [python-long-list-retry](bug-python-long-list-retry.md) | The repetition of a long Python list never finished |
| [python-postdated-transfer](bug-python-postdated-transfer.md) | One postdated transfer stopped a Python client |
| [python-slow-link](bug-python-slow-link.md) | A large Python list never settled on a slow link |
| [poll-before-upload](bug-poll-before-upload.md) | Python cancelled a large upload on a slow link, for a poll that had started just before it |
| [python-slow-lookups](bug-python-slow-lookups.md) | A Python list of archived payments was never answered |
| [recovery-prepared-again](bug-recovery-prepared-again.md) | A running gateway kept a recovery that had been prepared again |
| [replay-flag-of-lagging-origin](bug-replay-flag-of-lagging-origin.md) | Two calls each claimed to have made one payment |
| [retry-in-other-spelling](bug-retry-in-other-spelling.md) | A retry paid twice if its original was stored in another spelling |
| [status-during-reuse](bug-status-during-reuse.md) | A reference's status returned from `committed` to `pending` |
| [retry-of-pending-reuse](bug-retry-of-pending-reuse.md) | The retry of a pending reuse paid again in an earlier spelling |
| [shared-balance-reads](bug-shared-balance-reads.md) | Shared balance reads did not resume, and forgot an index |
| [signed-transfer-unavailable](bug-signed-transfer-unavailable.md) | A committed transfer's signed form was unavailable for a moment |
| [stale-lookups](bug-stale-lookups.md) | A backlog of UUID payments never drained |
| [late-window-activation](bug-late-window-activation.md) | `expired` became `committed` after a longer window took effect late |
| [status-across-window-changes](bug-status-across-window-changes.md) | Status queries assumed one duplicate window and a horizon that never falls |
| [stream-order](bug-stream-order.md) | One stream's batches executed out of order |
| [stale-batch-after-duplicate](bug-stale-batch-after-duplicate.md) | A duplicate let a dropped batch execute after its successors |
| [stale-batch-during-upgrade](bug-stale-batch-during-upgrade.md) | An upgraded leader dropped a batch that its origin found current |
| [stream-order-after-upgrade](bug-stream-order-after-upgrade.md) | After an upgrade from 1.0.0, a follower reordered a stream |
| [successor-unsigned-tail](bug-successor-unsigned-tail.md) | A successor's batches overtook those in its unsigned tail |
| [uncharged-input](bug-uncharged-input.md) | Input that no limit counted |
| [used-uuid-pays-again](bug-used-uuid-pays-again.md) | A used UUID paid again when its client overestimated the ledger's retention |
| [batch-leaves-stream-by-local-clock](bug-batch-leaves-stream-by-local-clock.md) | An outdated duplicate window took batches out of the signed stream |
| [cancellation-ignores-created-at](bug-cancellation-ignores-created-at.md) | A cancellation ended a payment with another `created_at` |
| [checked-batch-is-overtaken](bug-checked-batch-is-overtaken.md) | A batch of version 4 overtakes one with `reference_checks` |
| [expired-session-certificate](bug-expired-session-certificate.md) | A connection outlived its session certificate |
| [first-ledger-time](bug-first-ledger-time.md) | A clock step set a new ledger's first time |
| [joined-retry-inherits-position](bug-joined-retry-inherits-position.md) | A retry inherits the position or the skip of another signature |
| [malformed-query-fails-stream](bug-malformed-query-fails-stream.md) | One malformed query failed the calls of other threads |
| [metrics-on-dual-stack](bug-metrics-on-dual-stack.md) | A gateway on `::` refused `/metrics` to 127.0.0.1 |
| [paid-transfer-denied-in-cpp](bug-paid-transfer-denied-in-cpp.md) | The C++ library answered a paid transfer with `permission_denied` |
| [python-order-and-deadlines](bug-python-order-and-deadlines.md) | Python's client let debits overtake, and calls outlast their timeouts |
| [python-status-answers](bug-python-status-answers.md) | Python's client answered for another payment |
| [queued-transfer-with-other-time](bug-queued-transfer-with-other-time.md) | A queued transfer with another `created_at` was reported as settled |
| [read-token-blocks-payments](bug-read-token-blocks-payments.md) | A token without the scope `submit` stopped all payments of a gateway |
| [repeated-call-inherits-and-moves](bug-repeated-call-inherits-and-moves.md) | A repeated call got a stale open answer, or lost its position |
| [rewritten-token-file](bug-rewritten-token-file.md) | A removed token kept paying while its file was rewritten often |
| [token-state-per-signer](bug-token-state-per-signer.md) | Each signer treated a token's login and module as its own |

## Browser verifier, statements and feeds

| Entry | Bug |
|---|---|
| [failed-export-skips-period](bug-failed-export-skips-period.md) | A failed export advanced its `--previous` file |
| [feed-from-now-skips-on-failover](bug-feed-from-now-skips-on-failover.md) | A feed from `now` skipped a payment when its replica failed |
| [overlapping-exports](bug-overlapping-exports.md) | Overlapping exports published a damaged camt.053 |
| [page-cut-receipt](bug-page-cut-receipt.md) | Half a receipt appeared as authentic under an earlier "Settled" |
| [page-direction-controls](bug-page-direction-controls.md) | Direction controls changed the payload that the browser displayed |
| [page-genesis-warning](bug-page-genesis-warning.md) | The warning about a replaced genesis disappeared |
| [page-older-history](bug-page-older-history.md) | An older history restored a revoked receipt in the browser |
| [page-pasted-mail](bug-page-pasted-mail.md) | A receipt in a pasted mail was refused |
| [page-statement-search](bug-page-statement-search.md) | The browser missed a reference that the command line found |
| [page-stray-toml](bug-page-stray-toml.md) | A stray TOML file discarded the genesis in the browser |
| [statement-period-bounds](bug-statement-period-bounds.md) | A statement's period ended before transfers that were dated within it |
| [watch-output-not-synced](bug-watch-output-not-synced.md) | `lemark watch` synced its cursor but not its output |
| [cursor-of-discarded-recovery](bug-cursor-of-discarded-recovery.md) | The feed cursor of a discarded recovery could decode in another epoch |
| [csv-formula-after-semicolon](bug-csv-formula-after-semicolon.md) | A reference became a formula after a semicolon |
| [page-forgets-damaged-history](bug-page-forgets-damaged-history.md) | The page forgot a damaged history, and counted a payment twice |
| [page-mail-and-statements](bug-page-mail-and-statements.md) | The browser verifier refused good mails, and misdescribed two kinds of payment |
| [payload-verdicts-differ](bug-payload-verdicts-differ.md) | Three verifiers gave three verdicts on a payload |
| [wrong-agent-is-incomplete](bug-wrong-agent-is-incomplete.md) | A backdated batch turned a wrong agent into `incomplete` |

## Time

| Entry | Bug |
|---|---|
| [clock-step-before-first-commit](bug-clock-step-before-first-commit.md) | A clock step stalled a ledger that had lost its only certificate |
| [clock-steps](bug-clock-steps.md) | A step of a majority's clocks stopped or expired payments |
| [postdated-transfers-ratchet](bug-postdated-transfers-ratchet.md) | During a clock step, one member moved ledger time ahead by half a window at a time |
| [restart-forgets-members](bug-restart-forgets-members.md) | After a restart, the first member confirmed a clock step alone |
| [empty-frames-block-time-reset](bug-empty-frames-block-time-reset.md) | Frames without a transfer prevented a reset of ledger time |
| [slow-leader-accepts-passed-reset](bug-slow-leader-accepts-passed-reset.md) | A leader with a slow clock executed a reset of ledger time to a time that had passed |
| [late-time-reset](bug-late-time-reset.md) | A reset of ledger time that committed late revived `expired` transfers |
| [expired-before-time-reset](bug-expired-before-time-reset.md) | A transfer that was answered `expired` executed after a reset of ledger time |
| [silent-replicas-delay-reset](bug-silent-replicas-delay-reset.md) | Silent replicas delayed a reset of ledger time until it was too late |
| [refused-reset-deposes-leader](bug-refused-reset-deposes-leader.md) | A reset of ledger time that was rightly refused deposed the leader |
| [restart-before-reset-time](bug-restart-before-reset-time.md) | After a restart before a reset's time, one future transfer stopped or expired payments |
| [recovery-before-reset-time](bug-recovery-before-reset-time.md) | After a recovery before a reset's time, one future transfer expired current ones |
| [slow-start-on-idle-ledger](bug-slow-start-on-idle-ledger.md) | A voter that started with a slow clock on an idle ledger cannot co-sign (open) |
| [fake-clock-stops-timers](bug-fake-clock-stops-timers.md) | A fake clock stopped a replica's timers |
| [debit-overtakes-disputed-deadline](bug-debit-overtakes-disputed-deadline.md) | During a clock step, a debit overtook a funding with an expiry |
| [queue-with-lagging-time](bug-queue-with-lagging-time.md) | The queue trusts a ledger time that lags |
| [reset-after-recovery-of-version-3](bug-reset-after-recovery-of-version-3.md) | A recovered ledger of version 3 cannot reset its time |

## Elections, slow links, governance and bad replicas

| Entry | Bug |
|---|---|
| [lagging-reference-check](bug-lagging-reference-check.md) | A lagging replica confirmed a UUID that had been paid |
| [paused-reference-check](bug-paused-reference-check.md) | After a pause, an isolated replica confirmed a UUID that had been paid |
| [barrier-outlasts-read](bug-barrier-outlasts-read.md) | With a long election timeout, reads failed after the loss of a site |
| [checks-without-barriers](bug-checks-without-barriers.md) | UUID payments timed out although others settled |
| [held-checks-memory](bug-held-checks-memory.md) | One member's waiting reference checks added 1.1 GiB to a replica |
| [condition-across-reset](bug-condition-across-reset.md) | An attempt that is withheld across a reset of ledger time pays a UUID again (open) |
| [bad-origin-repeats-payment](bug-bad-origin-repeats-payment.md) | One bad origin or leader paid a UUID twice |
| [check-stop-ignores-links](bug-check-stop-ignores-links.md) | `check-stop` approved a stop although the remaining voters could not reach each other |
| [freeze-of-suspended-member](bug-freeze-of-suspended-member.md) | A suspended member's freeze had no effect |
| [lag-sustains-itself](bug-lag-sustains-itself.md) | A lagging follower or site never caught up under load |
| [leader-delays-or-omits](bug-leader-delays-or-omits.md) | A leader that delayed batches or omitted snapshots or governance stayed leader |
| [waiting-demotion](bug-waiting-demotion.md) | A demotion that had to wait made the followers replace a correct leader |
| [one-replica-forges-answers](bug-one-replica-forges-answers.md) | One replica could forge every answer without a receipt |
| [removed-replica-keeps-key](bug-removed-replica-keeps-key.md) | A replica that missed its removal kept its key |
| [replacement-takes-assigned-port](bug-replacement-takes-assigned-port.md) | `cluster replace` chose the port of a stopped process |
| [reported-margin](bug-reported-margin.md) | Health, an alert and the status page misstated the margin |
| [revoked-key-reads](bug-revoked-key-reads.md) | A revoked key read later state |
| [starting-follower-complains](bug-starting-follower-complains.md) | A starting follower complained about its leader at once |
| [resumed-replica-throttles-leader](bug-resumed-replica-throttles-leader.md) | A replica that resumed after a pause ignored its correct leader |
| [corrected-clock-never-expires](bug-corrected-clock-never-expires.md) | A replica whose slow clock was corrected at its start never answered `expired` |
| [slow-link-deposes-leaders](bug-slow-link-deposes-leaders.md) | One large batch on slow links deposed one leader after another |
| [slow-origin-deposes-leader](bug-slow-origin-deposes-leader.md) | A follower that sent slowly to all peers deposed correct leaders |
| [slow-origin-shares-blocks](bug-slow-origin-shares-blocks.md) | An origin with a slow uplink sent every block to all peers |
| [slow-peer-holds-transfer](bug-slow-peer-holds-transfer.md) | One slow peer held a transfer that other peers could serve |
| [snapshot-on-slow-link](bug-snapshot-on-slow-link.md) | A snapshot transfer on a slow link flooded itself |
| [unsigned-proposals](bug-unsigned-proposals.md) | Unsigned proposals stopped all payments |
| [voter-refuses-new-voters](bug-voter-refuses-new-voters.md) | A voter that missed a replacement refused the new voters |
| [costly-requests](bug-costly-requests.md) | Listings and resubmitted proposals saturate the replica thread |
| [large-configuration](bug-large-configuration.md) | A large proposal stops the ledger for good |
| [replaced-history-file](bug-replaced-history-file.md) | Commands replaced a history file without reading it |
| [resumption-before-rejection](bug-resumption-before-rejection.md) | A frozen key's payments settle after a quick resumption |
| [scheduler-cost](bug-scheduler-cost.md) | The scheduler's work grows with the queues that wait |
| [uncharged-responses](bug-uncharged-responses.md) | Responses were not charged to their party |

## Traces and verdicts

| Entry | Bug |
|---|---|
| [adversary-overloads-itself](bug-adversary-overloads-itself.md) | The adversary's forged co-signatures were dropped unverified |
| [failed-trace-sync](bug-failed-trace-sync.md) | A failed trace sync charged the replica once the page cache was dropped |
| [incident-bundle-charges](bug-incident-bundle-charges.md) | Bundles of running replicas charged all but the last one |
| [kill-before-the-anchor](bug-kill-before-the-anchor.md) | A kill during a start was reported as a lost trace |
| [late-candidate-charges-voter](bug-late-candidate-charges-voter.md) | A candidate's late trace charged a correct voter |
| [lost-process-recognised-late](bug-lost-process-recognised-late.md) | A citation of a lost process charged a correct replica |
| [membership-guessed-from-ids](bug-membership-guessed-from-ids.md) | The validator guessed from its ID whether a replica was removed |
| [misleading-diagram](bug-misleading-diagram.md) | The diagram marked the wrong step, and outlived its violation |
| [nonce-of-lost-forwarder](bug-nonce-of-lost-forwarder.md) | The validator charged a correct replica whose nonce came through a lost event |
| [outdated-validator-checkpoint](bug-outdated-validator-checkpoint.md) | `--accept-pruned` did not cover an outdated checkpoint or an earlier holder of an ID |
| [power-loss-after-first-vote](bug-power-loss-after-first-vote.md) | A power loss after a new ledger's first vote left the verdict `partial` |
| [power-loss-before-the-first-save](bug-power-loss-before-the-first-save.md) | A power loss during a new replica's first catch-up left the verdict `partial` |
| [records-beyond-a-trace-cut](bug-records-beyond-a-trace-cut.md) | A crash during the start after a power loss charged the replica |
| [reused-id-inherits-charge](bug-reused-id-inherits-charge.md) | The live validator charged the new holder of a replica ID with a process of the earlier one |
| [reused-id-with-silent-peers](bug-reused-id-with-silent-peers.md) | The live validator charged the new holder of a replica ID while its peers were silent |
| [restored-machine-is-charged](bug-restored-machine-is-charged.md) | The validator charges a replica whose machine is restored from a snapshot |
| [restored-validator-lowers-permit](bug-restored-validator-lowers-permit.md) | A restored validator lowered a replica's pruning permit |
| [rollback-unseen-by-a-link](bug-rollback-unseen-by-a-link.md) | A rollback to 1.0.0 still charged a correct replica |
| [shortened-trace-edit](bug-shortened-trace-edit.md) | The adversary's edit of a trace's end sometimes removed an event instead |
| [spec-accepted-invalid-checkpoints](bug-spec-accepted-invalid-checkpoints.md) | The specification accepted `invalid` for checkpoints that stay committed |
| [stopped-replica-explains-messages](bug-stopped-replica-explains-messages.md) | A stopped replica explained any message while the verdict was `valid` |
| [trace-directory-replaced](bug-trace-directory-replaced.md) | An unmounted or replaced trace volume got its replica charged |
| [truncated-and-empty-reasons](bug-truncated-and-empty-reasons.md) | Two commands printed a truncated or an empty reason |
| [validator-killed-after-replacement](bug-validator-killed-after-replacement.md) | A kill of the validator after a replacement made the verdict `partial` |
| [unpinned-traces-valid](bug-unpinned-traces-valid.md) | Traces without a pinned key were `valid` |
| [valid-before-catch-up](bug-valid-before-catch-up.md) | The live verdict was `valid` before the validator had read the traces |
| [validator-history-outdated](bug-validator-history-outdated.md) | The validator depended on a current `history.txt` |
| [verdicts-with-a-compromised-replica](bug-verdicts-with-a-compromised-replica.md) | What the validator misses or misjudges with a compromised replica |
| [postdated-funding-in-chains](bug-postdated-funding-in-chains.md) | In C++, a debit overtook the postdated funding of its list |
| [client-waits-for-its-own-copies](bug-client-waits-for-its-own-copies.md) | A client stayed one resubmission interval behind |
| [read-exclusions-without-polls](bug-read-exclusions-without-polls.md) | A balance read kept asking the replica that forged it |
| [restore-with-long-trace](bug-restore-with-long-trace.md) | A restore before a long trace made the verdict `invalid` |
| [second-restore-charges-replica](bug-second-restore-charges-replica.md) | A second restore, or an early copy, charged a correct replica |
| [status-query-halts-replicas](bug-status-query-halts-replicas.md) | A status query halted a majority |
| [trace-faults-block-replica-thread](bug-trace-faults-block-replica-thread.md) | Page faults in the mapped trace blocked the replica thread |

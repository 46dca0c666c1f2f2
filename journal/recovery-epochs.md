# Ordering disaster recoveries, and selecting a branch and its keys

**Problem.** Release 1.2.0 derived a recovery's first term from a hash, so terms did not order two recoveries that had discarded each other. `prepare` preferred the branch of `--history`, read archives forwards by
`term.index`, and merged the keys of two histories. Each fix added a special case, and seven known issues remained: a later ledger was dropped silently, revoked keys returned, intact archives failed the audit, and discarded IDs stayed `unknown`.

**Decision.**

| Rule | Where |
|---|---|
| Governors sign each epoch's first term, which is the host's time in milliseconds, or above every term of every input | `EpochStart`, `compute_first_term` |
| The links of all inputs form one tree by their base digests. A file belongs to the epoch whose replicas signed its root | `EpochTree`, `SourceSurvey` |
| A reader knows its branch before it reaches a fork | `LedgerBranch` |
| `prepare` selects the highest epoch that a source holds, and in it the highest entry | `select_highest_ledger` |
| A separate check compares every certificate with the selection: by ID in an epoch, by first term and by ledger time across epochs | `check_certificates` |
| Grants come from the last configuration of the highest epoch, and restrictions from every branch | `propose_recovered_configuration` |

Deleted: the search for a record order with a high digest, the merge of two histories, the checks per kind of file, and the reader's guesses from terms, configuration numbers and the disk's snapshot.
The design expected 350 fewer lines. The tools have about 600 more instead, because finding the epochs before the replay is new work.

## Options

| Option | Result |
|---|---|
| Link manifests backwards by their Merkle frontiers, as designed | Not built. A chain of frontiers ends at a lost manifest, at unequal segment boundaries and at a gap, and those are the cases in which a tool must know whether a later file is of its branch. A certificate is a signed hash of the whole path, and a replica's key belongs to one epoch, so it answers that for each file alone |
| An epoch line in checkpoints | Every existing verifier would refuse every receipt |
| A counter of recoveries | Two recoveries that do not know of each other take the same number |
| A new header line for the link | Release 1.2.0 would take it for a part of the previous link. A new tag of the proposal makes it refuse exactly that link |

## Other deviations from the design

- **Equal first terms.** The formula `max(clock, highest term + 2^20)` gave two recoveries from the same inputs the same first term, whenever those inputs were less than 17 minutes old. The first run of the generated sequences showed it.
  Both epochs then had the same transaction IDs. Where the clock is too low, its remainder modulo 2^20 is now added.
- **`--epoch`.** If first terms and ledger times disagree, the check stops. With both branches in one archive, the operator could then only have discarded the later one.
- **Ancestors are compared by ledger time too.** The first version skipped them, since governors had knowingly discarded their tails. But after a rehearsal under 1.2.0, production is such an ancestor, and would have been dropped with only a warning.
- **An epoch counts once a log has its recovery entry,** and not only with a certificate: the lost replicas may have certified that entry.
- **The audit replays one branch of an archive.** The others are checked against their digests and certificates, and are not executed. A discarded disk is executed along its own branch.
- **The survey starts 10 million entries before the oldest log or snapshot,** like the check of archived objects, so that `prepare` does not grow with the ledger's age. It would miss an epoch that ended before that and left no disk, snapshot or history.
- **No format guard** for the salvaged directory: release 1.2.0 cannot read the history that it needs.
- **Lost ranges** are signed and shown, but no replica acts on them yet.

## Generated sequences

`tests/integration/test_recovery_sequences.py` runs four recoveries per seed on real processes, and ten more that are signed but not started. Recoveries that follow each other within seconds run ahead of the clock,
so the sequences include misordered first terms without a faked clock. Its first version assumed that an archive holds a transfer once the replica has evicted all sealed segments. That was wrong, since sealing can lag; it now waits for the object.

## The two seeds of 1.2.0

| `--disasters --seed` | Cause | Now |
|---|---|---|
| 3203 | The second recovery had only archives, and committed the original entry 6.448, which the first had discarded. The archive did show the first recovery, by the certificate of one segment, but the reader fell back to the discarded branch | The reader stays on the later epoch's branch, and ends at its resume checkpoint |
| 3547 | [A backfill never resent a lost request](bug-backfill-under-message-loss.md) | It does |

If no source shows that the first recovery ran, its discarded entries still commit again: a history is the same whether its recovery ran or was abandoned, and dropping them would lose receipts in the second case. The proposal says so.

## Finds of exploratory tests

| Find | Cause | Result |
|---|---|---|
| `prepare --resume-member` activated a key that a suspended member had frozen | That freeze is no link, and only links were checked | Refused by `validate_recovery_actions` |
| `prepare --duplicate-window` revived an expired transfer | The option overrode the limit from a lost shorter window | Likewise |
| `prepare --rules-version 2` gave a ledger that never became ready | Only replicas checked the version | Likewise |
| A recovery signed with revoked governor keys overrode the history that revoked them | Its links were verified from genesis only, and the higher epoch won | The three verifiers ignore it, and `audit` and `prepare` stop: `depends_on_revoked_governors` |
| One evidence file fails where two copies verify | A single file is not searched for recoveries first | Known issue |
| A second recovery reverts a salvaged debit cap | Other branches restricted no caps | The lower cap applies, and `losses` names it |
| A drill's cursors, audit results and backups give misleading messages | Those messages did not check for a drill | They do. A drill's audit result has another digest of genesis |

Governors must sign with their old keys if the only backup precedes a rotation. No verifier can tell that from a forgery, so such a recovery now needs the history that contains it.
The rule uses only the revocations of the user's history, not those of other files, and the threshold of the link's own base, not a later, higher one.

## Changed tests

| Test | Change |
|---|---|
| The simulator's `check_lost_entries` | Skips one ID: the resume checkpoint of a recovery that the new one discards. It never had a receipt, and its reuse is the limit above. This is a weaker check |
| The simulator's `Disaster` | Takes the proposal from production code, so lost changes are now repeated there too |
| `test_recovery_stops_at_the_segments_of_a_recovery_that_its_history_lacks` | `prepare` must now continue that recovery instead of stopping |
| The tests of `test_lost_configurations.py` that expected a warning about a kept key or an unrepeated change | The key must now be refused |
| `test_recovery_by_first_release.py` | Reads a fixture that 1.0.0 wrote, in `test_format_fixtures.py`. It has one replica instead of three, and that one restores its snapshot but does not commit |
| The tests that drew replica keys until the first term suited them | Run an ordinary recovery |

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Epochs

An epoch is the ledger from one recovery to the next. Governors sign its first term, which is the Unix time of `prepare` in milliseconds. If that is not 2^20 above
every term of every input, `prepare` takes a term that is. So transaction IDs order epochs, also two that did not know of each other.

`prepare` finds earlier recoveries in logs, segments, snapshots and `--history`, by default `history.txt` beside genesis. None of these inputs has precedence, so an outdated history loses nothing.
Pass the latest one anyway: it may be the only input with a revocation.

| Two epochs | The later one is |
|---|---|
| One follows from the other | The one that follows |
| Otherwise | The one with the higher first term |
| One is from a release before 1.3.0, which signed no first term | The other |
| Both are | The one whose last entry has the later ledger time. If no source shows that, the proposal keeps only the keys that both have |

A wrong clock can give an epoch a lower first term than an earlier one of which `prepare` had no trace. So can a recovery within 17 to 35 minutes of two others. A later `prepare` that has entries of both
notices that from their ledger times and stops. So it does if replaced replicas have committed after those that replaced them, as after a rehearsal without `--drill`.
`--epoch` then names the first term of the one to continue, or 0 for the original ledger.

### Lost configuration changes

The proposal copies the last configuration of the highest epoch of any input. Other branches only restrict it. The governors of the last salvaged configuration sign it.
If the salvaged ledger ends between a governance entry and its configuration entry, that change counts as the last of its epoch, unless an input shows that another one committed instead.

| An input shows | In the proposal |
|---|---|
| That a member's key was revoked or frozen | The member is suspended and gets an unusable key, unless the highest epoch has given it another one. The ledger lacks such a freeze, so never rotate back to that key |
| That another party's key was revoked | The party is removed, which can lower the threshold. If no governor would remain, those who sign stay |
| A key that only an earlier branch has | It is omitted, since a lost change may have revoked it |
| A suspension | It stays, unless governors have lifted it in a later epoch. A member that the salvaged ledger has suspended is never resumed with the same key |
| A member or currency that only the salvaged branch has | It stays, and the member is suspended |
| Another debit cap | The lower one applies, unless a later epoch has had the other branch's cap, and changed it |
| Another duplicate window | The window is no longer than any lost one, since that would revive expired transfers |
| A reset of ledger time | It is only listed, so propose it again |

`losses` names each omitted key and each restriction. `prepare` takes the options of `governance propose` for members, parties and parameters, such as `--rotate-key` and `--resume-member`, so one signing can restore them.
It refuses to activate a frozen key or an unsupported rules version, and to exceed a shorter duplicate window that the salvaged ledger lacks.

### After a disaster recovery

An archive keeps the segments of every branch. Before the replay, the audit joins the links of all inputs into one tree by their digests, and assigns each segment and disk to the
[epoch](../docs/governance.md#epochs) whose replicas have signed its root. A disk is replayed along its own branch, and an archive along the current one.
The segments of other branches are checked against their digests and certificates, and are a warning.

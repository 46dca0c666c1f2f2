# Drills, and recoveries that a verifier did not know

**Problem.** An independent tester (a model) rehearsed a disaster recovery on a backup while production ran. Evidence of a payment in the rehearsal verified against production's genesis and history, and the rehearsal's history revoked real receipts.
In the browser, a revoked receipt showed as settled beside a statement that proved the recovery.

## Drills

A drill's link changes the ledger's origin. Batches, votes, proposals, checkpoints and snapshots already sign the origin, and governance proposals sign their base, so no statement needed a new field.
Replicas and the audit choose the origin by an entry's index, because a drill keeps production's earlier entries.

| Question | Options | Choice |
|---|---|---|
| Who opts in | `drill = true` in each replica's and client's config, as designed. Or in the genesis file | The genesis file. Every program has one, also the browser and `--directory` commands, so no interface can lack the check. It also works in reverse: a drill's client with production's history stops, instead of paying for real. Release 1.2.0 refuses the key |
| The governors' signature | Another signing domain, as designed. Or a signed flag | The flag. It and the new origin are in the signed bytes, so a second domain would separate nothing more |
| The origin | Production's with a suffix. Or a digest of it | The digest, since an origin's length is limited. It also keeps a parser that compares prefixes from accepting it |

Governors sign a drill while production runs, so a bad leader could append that link to production's log. Execution cannot refuse it, since a restored snapshot does not have the genesis file's flag. Followers therefore refuse the frame unless
their own history resumes there.

The first `recovery finish` could have replaced production's `history.txt`, which every production program would then have refused. It now writes only into a directory without another genesis or history file.
Likewise, `lemark submit` would have replaced the report and receipts that production had written for the same file, so a drill has its own output directory.

## Recoveries that the history lacks

| Option | Result |
|---|---|
| Fail | Breaks the documented use of evidence with only a genesis file, after any real recovery |
| Succeed, and name the recovery in the verdict | Chosen |

The links of each file are first verified from genesis alone. Verifying them on top of the user's history missed the recovery whenever that history had a lost change with the same number.
In the browser, a proved recovery stays after its file is replaced, and a damaged history stays an error until it is removed, because the damaged part may be the recovery.

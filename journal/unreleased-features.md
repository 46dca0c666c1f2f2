# What was taken from the refused tree, and what waits

CI refused the work that followed 1.3.0, which mixed fixes, speed work and features. Its single commits are lost. **Commit 0ed619c0 holds the whole tree,** and `git diff 3e76b12b 0ed619c0` shows it.
The journal's entries about that work describe that tree.

## Options

| Option | Judgement |
|---|---|
| Keep the tree, and remove the features | Delegated keys and returns run through the batch format, execution and the four verifiers. Its fixes of execution also change format version 4 in place, which is now released |
| **Return to 1.3.0, and pick hunks** | Chosen. Of about 1,000 hunks, some 30 needed an edit |

## Not taken

| Work | Why | Entry |
|---|---|---|
| Delegated keys and four eyes; returns and recalls; the Java library; the PostgreSQL export and the rejection metric; backups; the gateway's statements, account list and camt.054 | Features. Returns have three known wrong payments or answers | [delegated-keys](delegated-keys.md), [returns-and-recalls](returns-and-recalls.md), [java-library](java-library.md), [postgres-export](postgres-export.md), [online-backups](online-backups.md), [gateway-reports](gateway-reports.md) |
| Leaving a delayed origin, and moving leadership for stolen time | Neither gain was established. The second also adds a peer message to version 4 | [slow-origins](slow-origins.md), [stolen-time](stolen-time.md) |
| An origin's queueing bound of 100 ms above 50 MB/s | It needed a weaker test. The equal share of each origin is taken, with the bound of 50 ms | [where-the-time-goes](where-the-time-goes.md) |
| The flood of cheap requests only in the simulator | A weaker test | [changed-tests-of-release-130](changed-tests-of-release-130.md) |
| The pause and the late `expired` after a recovery; the configuration count in salts | They change results of version 4, so they must be made again under version 5 | [finality-across-recovery](finality-across-recovery.md), [configuration-count-in-salts](configuration-count-in-salts.md) |
| JSON escaping by hand in `watch`; six fuzz targets | The first is a library's job, and the second mostly cover the features | [interface-speed](interface-speed.md) |

[That tree's figures on three sites](figures-of-a-development-tree.md) include the first three changes of flow control in that table.

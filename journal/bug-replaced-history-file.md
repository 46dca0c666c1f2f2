# Commands replaced a history file without reading it

**Found by** a tester (a model), twice. A repeated `recovery finish` removed a later recovery from `history.txt`, so revoked receipts verified again. And the `finish` of a second recovery within a drill overwrote production's history.

**Cause.** Four commands wrote the file unconditionally. The guard of a drill asked whether the proposal starts one, and not whether the history is one.

**Fix.** All of them call `save_history_file`. "Only an extension" would refuse the documented recovery that loses configuration changes, so a later epoch may replace the file too, and the file is then kept beside it.
A drill and production never replace each other's file.

**Wrong guess.** First terms alone do not order the epochs. Two existing tests prepare a recovery without the latest history, and its first term is then the lower one. So where the file has an epoch that the proposal discards, `finish` requires that `prepare` ran after the file was written, or after the time of that epoch's first term.

**Tests.** `test_history_replacement.py`.

**Cost.** A damaged file must be moved away first. The order of two epochs that did not know of each other depends on the clock of `prepare`. The check takes no lock, so two simultaneous commands can still write in either order.

# One lost range stopped requests for intact entries

**Found by** a tester (a model), in four cases, and as a known issue.

| It showed as | Cause | Fix |
|---|---|---|
| Reads of a lost segment that the catalog still lists timed out | Only two of the readers turned `LostObjectError` into the permanent error | `SegmentStore::read_any_copy`, the one place that throws it, names the loss |
| One lost CSV row ended each run of its file, and one lost element gave an array 503 | Only ISO 20022 transactions turned the error into an answer | The row gets AM05 once two replicas report the loss, and the element gets `lost` |
| No statement after the range, of any period | The search for the opening balance stopped at the range | `AccountFeed` continues after it. The account's sequence numbers show whether a transfer is missing, so an account without a lost transfer even has statements across the range |
| No consistency proof between some later checkpoints | A node was read only from the segment of its last leaf | A node that ends in the range comes from the next segment's frontier. That frontier has every such node of a later checkpoint |
| The gateway could not cancel or amend a payment whose opening event is lost | It needed that event's fields | It uses the list of open payments, as the command does. The intact final leaf answers later requests |
| By reading: the status of a pending transfer was the error of the range | Its own uncommitted key started a search of the history | Only committed keys count |

A batch has one error for all of its unanswered transfers. So the replica now serves the receipts that follow a lost part of a run, and any other failure of the batch takes precedence over a loss.
Otherwise an intact row would be reported as lost.

**Tests:** `test_lost_range_interfaces.py` runs the commands, gateway routes and Python calls that read an entry, before, inside and after a range, with and without the catalog's record.
`test_open_payment_targets.py` and `LostRangesTest.CheckpointsAfterTheRangeHaveConsistencyProofs` have the rest.

**Costs:** no format changes. A gateway array can have the new status `lost`. A camt.053 omits the details of a lost payload, with a warning.

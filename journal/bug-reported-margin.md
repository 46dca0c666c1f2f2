# Health, an alert and the status page misstated the margin

**Found by** independent testers (models) of the operator's tools and of the pages.

| How it showed | Cause | Fix |
|---|---|---|
| `check-stop` approved a stop that ended payments, while a voter's signer device hung | Health ignored the duration of a signer save | A save of over 3 s is a health problem. So is a sync of the log, which a second tester found missing |
| `LemarkQuorumAtRisk` stayed silent at a bare majority with a learner | Its gauge counts every peer | It uses `lemark_connected_voters` |
| It then fired, as critical, for a voter that was unhealthy but could co-sign, as with a slow clock or during a backfill. A reviewer (a model) saw that by reading | Its gauge followed `/healthz` | The gauge ignores the history, the clock and the client port (`test_quorum_alert_counts_an_unhealthy_voter_that_can_cosign`). `check-stop` still requires health |
| `LemarkFormatOutdated` stayed silent in an unfinished upgrade from 1.1.0 | It compared with format version 2 | It compares with 3, as `alert_cases.yml` checks |
| The page was green while a majority drained | It counted draining voters | They count as in `check-stop` |
| It said "one more failure" with no healthy voter | It treated a healthy minority like a bare majority | It has a headline for that |
| Two expired transfers, minutes apart, turned it red for 30 s | It measured from the first batch without a receipt, however old | It needs 3 s of batches without a longer pause |
| It showed the dead replicas after a disaster recovery | The operator's client never reloaded the history file | It does before each poll |

**Cost.** A rolling restart of three replicas turns the page red while one drains. An outage that only sees batches more than 3 s apart, each abandoned at once, does not turn it red.

**What remains.** A signer device that hangs on an idle ledger shows only at the next save. The alert counts a connected voter that is recovering, which `LemarkReplicaUnhealthy` reports.

**Tests.** tests/integration/test_reported_margin.py, six of whose tests were expected failures.

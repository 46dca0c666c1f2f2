# Bundles of running replicas charged all but the last one

Found by an independent tester (a model) of the operator's tools.

**Symptom.** The runbook's `incident collect` on each host, under load, gave `invalid`.

**Cause.** The end of a copy counted as the end of the trace, so later events that others cite seemed never to have happened.

**Fix.** If a trace is open and its anchor is a copy, its end becomes a lost tail once the replay stalls. That tail explains no message which cites an event within the copy, so a bad sender is still charged. The command copies segments in descending order, and ends a growing one at a whole record.

**Cost.** In a copy of a running or killed replica's files, a false citation beyond the end gives `partial`. Each segment is read twice.

**Test.** `test_incident_bundles_of_running_replicas_charge_nobody`.

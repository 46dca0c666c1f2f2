# The gateway judged a request by an outdated configuration

**Found by** independent testers (models) of the connectors and of the clients.

**How it showed.** After a restart, a payment to a branch that had become a member went to its primary office. During an outage, the repetition of a settled payment in a
new currency got the permanent status 400.

**Cause.** The gateway read the ledger's configuration only if a request failed to parse, and ignored a failure of that read.

**Fix.** A linearizable read precedes every payment file. If the read that would confirm a refusal fails, the answer is 503.
Files are parsed and bound on a pool of their own, since that can block.

**Cost.** One read per payment file. During an outage, a malformed submission gets 503 after the timeout.

**Tests.** `test_gateway_pays_a_branch_that_its_configuration_lacks` and `test_gateway_without_a_majority_does_not_refuse_an_unknown_currency_or_member`.

# Clients missed later configurations, and output options replaced proofs

**Found by** independent testers (models) of the clients and of the core.

| How it showed | Cause | Fix |
|---|---|---|
| A client that was idle while all replicas were replaced never paid again, even with the new history file | It took only disaster recoveries from the file | It adopts any longer history that has its latest recovery, in C++ and Python |
| A new Python client refused an amount in a currency that its files lacked | `configuration` returned the local history | Before the first receipt, it polls a majority, for up to 1 s |
| `submit_transfers` returned receipts that a recovery during the call had revoked | Each receipt was verified only on arrival | The list is checked again at its end, and such an element is `unavailable` |
| An output option replaced a checkpoint, a consistency proof, a journal or an edited `genesis.toml` | Only exact prefixes of other formats were protected | They are recognised too, after the normalisation that their readers apply |

**Tests.** `tests/integration/test_client_configuration.py`, and `test_output_replaces_no_checkpoint_proof_or_journal` in `tests/integration/test_reported_outcomes.py`.

# A client made a payment and reported otherwise

**Found by** independent testers (models) of the clients and under stress. The C++ cases were leads from reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| Python's `submit_transfers` paid two invoices, and raised "this request moved no money" for the third element | The first error replaced all results, and could hide an unknown outcome | Every element is completed. The error has `results`, counts the settled ones, and is `UnavailableError` if any outcome is unknown |
| `lemark transfer` paid, and then exited with 1 because of its `--receipt` path | The early check accepted links, FIFOs and long names, which `replace_file` refuses | Both apply the same rules, also to `watch --cursor-file`. If the write still fails, the outcome is printed, with its exit status and a warning |
| A transfer failed with `overloaded`, "was not sent", after an attempt had gone out | A lookup or a second send passed on the client's own limits | Once a transfer has come back unsent, `overloaded` becomes `unavailable` |
| The call's own attempt was a replay; or two copies in one batch both were not | Python recorded signatures instead of attempts. Neither client kept them across a lookup, or counted the answers for one entry | `BatchAttempts` decides `is_replay` in one function per language |

After a failed write of the receipt, exit status 1 was the alternative. A script that then runs the command again without `--reference` pays twice, while a receipt can be fetched at any time.

**Cost.** Python adds one set insertion per receipt.

**Tests.** `tests/integration/test_reported_outcomes.py`, and `RefusedRetryTest` in `tests/unit/client/submit_test.cc`.

# A recovery listed no loss although a certified catalog proved one

**Found by** an independent tester (a model) of the operator's tools. The source was an outdated copy of an archive, and the catalog of `--snapshot` reached index 12,669.
`prepare` resumed at 10,057 without `--allow-damage` and listed no loss, although both real archives held the rest.

**Cause.** Catalogs were read only to select one for the new replicas, which skipped any beyond the ledger.

**Fix.** `list_losses` reads the catalog of every source and backup. One that passes the ledger's end, or whose checkpoint is on another branch, is a loss that needs `--allow-damage`, unless a recovery has discarded that checkpoint.
A catalog of a later configuration than any known one cannot be verified. It counts too, with a message that says so, unless its term is below the ledger's. A catalog that is malformed or wrongly signed proves nothing.

**Cost.** A recovery from such sources needs a current archive or `--allow-damage`.

**Test.** `test_recovery_from_sources_that_end_before_a_certified_catalog_needs_consent`.

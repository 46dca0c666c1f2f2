# An unquoted comma in an amount paid a wrong amount

**Found by** an independent tester (a model) of the clients. With the columns `amount,reference,payload` and an empty payload, `1,250.00` was paid as 1.00 under the reference `250.00`, with exit status 0.

**Cause.** The reader tolerates surplus empty fields where a shifted value would fail the check of the next required column. `reference` is required, but accepts any text.

**Fix.** The column after `reference` decides in that case. **Cost.** A file with that order of columns needs the same number of fields in each row as in its header.

**Test.** `RefusesAnUnquotedCommaThatSpillsIntoTheReference`.

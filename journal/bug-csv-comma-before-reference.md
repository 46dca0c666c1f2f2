# An unquoted comma in an amount paid a wrong amount

**Found by** an independent tester (a model) of the clients. With the columns `amount,reference,payload` and an empty payload, `1,250.00` was paid as 1.00 under the reference `250.00`, with exit status 0.

**Cause.** The reader tolerates surplus empty fields where a shifted value would fail the check of the next required column. `reference` is required, but accepts any text.

With semicolons, an unquoted one in a note before the amount, or an omitted note, moved another number into the amount in the same way.

**Fix.** The column after `reference` decides, and a text before the amount counts like a comma in it. A second tester moved a text into the reference, which has the same rule. **Cost.** A file with such an order of columns needs the same number of fields in each row as in its header.

**Tests.** `RefusesAnUnquotedCommaThatSpillsIntoTheReference` and `RefusesARowWhoseTextMovesAnotherValueIntoTheAmount`.

## The creditor, the currency and the value date

**Found by** another independent tester (a model) of a bank's use. An unquoted comma in `payload` moved ` bank03` into `creditor_account`, and the file paid that member.
The fix above had assumed that a value that moves into a required column fails its check, and the empty last column passed for a trailing delimiter.
A surplus field is refused whenever the last column is optional and follows a text. Such a file with trailing delimiters needs one in its header too.
Test: `CsvReader.RefusesSurplusFieldThatCanHideASplitText`.

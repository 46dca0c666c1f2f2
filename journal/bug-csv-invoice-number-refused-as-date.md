# A short row with the payload `MAR123456` was refused

**Found by** an independent tester (a model) of an [earlier fix](bug-csv-compact-date-in-short-row.md), which had caused it.

**How it showed.** A file was refused because a row omitted its empty `value_date`, and its payload was an invoice number such as `MAR123456` or `DEC202701`.

**Cause.** That fix passed every month name with a following digit to the date parser, which reads `MAR123456` as 12 March 3456.

**Fix.** A date with a month name and without its spaces counts only if its year is 20xx.

**Cost.** A short row with `31JAN2199` settles at once, as it did before that fix. One with the payload `JAN312099` is still refused, since that can be a date.

**Test.** `CsvReader.RefusesShortRowWhoseValueDateCanHaveMoved`.

# A short row with the date `31JAN2099` settled before that date

**Found by** an independent tester (a model) of an [earlier fix](bug-csv-moved-value-date.md).

**How it showed.** A row that omitted its empty payload and had the `value_date` `31JAN2099` settled at once. A complete row with that date was refused.

**Cause.** The expression that selects the texts to parse required a space wherever a date format has one. For the parser, such a space matches any white space, or none.

**Fix.** The expression accepts that too, also between a date of eight digits and its time. It now names the months, so that a text such as `INV20260001` still skips the slow parser.

**Test.** `CsvReader.RefusesShortRowWhoseValueDateCanHaveMoved`.

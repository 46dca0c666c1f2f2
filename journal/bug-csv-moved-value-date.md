# A row without its empty payload settled before its value date

**Found by** an independent tester (a model) of the clients, as a lead. With the columns `payload,value_date`, a row that omitted the empty payload had its future date read as the payload, and settled at once.

**Cause.** The reader takes missing fields for empty last ones.

**Fix.** A short row is refused if a text column into which `value_date` can have moved holds a future date, in either order of day and month.
Requiring every field would be simpler, but would refuse the ordinary files that omit their empty last fields. **Cost.** A short row whose payload is only a future date needs its last delimiter.

**A failed attempt** parsed every such text, and refused any date. A second tester showed that it made 100,000 short rows take 10 s instead of 0.3 s, and took the invoice number `2026123` for a date.

**Test.** `CsvReader.RefusesShortRowWhoseValueDateCanHaveMoved`.

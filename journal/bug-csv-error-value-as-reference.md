# A spreadsheet's error value settled as a reference

**Found by** an independent tester (a model) of the clients. A row whose reference was `#N/A` settled, and the repaired file paid it again.

**Cause.** The check of references knew only rounded numbers. **Fix.** It also refuses the forms of error values, in any language that keeps their `#` and `!` or `?`, and a cell of `#` signs.

**Cost.** A real reference of that form must go through another interface. **Test.** `RefusesASpreadsheetErrorAsReference`.

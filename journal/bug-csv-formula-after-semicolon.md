# A reference became a formula after a semicolon

**Found by** a tester (a model). With the semicolon as delimiter, LibreOffice evaluated part of another member's reference in a CSV statement.

**Cause.** We relied on quotes, but a spreadsheet honours them only at the start of a cell. With another delimiter, that is only the first column.

**Fix.** Text that could start a formula gets an apostrophe after each semicolon, tab and line end too.

**Test.** `TextOutput.CsvFieldsHaveNoFormulaAfterAnotherDelimiter`. An older test had required the unsafe spelling.

**Cost.** A program that reads the CSV sees that apostrophe in such a reference. The statement file has the exact text.

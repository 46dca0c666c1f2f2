# `reconcile` took a table's rows for references

**Found by** a tester (a model). A list with the rows `UUID|700.00` was accepted. That ended the refusal of unreconciled payments, protected no reference, and 700.00 EUR moved again.

**Cause.** The reader refused only the delimiters `,` and `;`. Any printable text is a valid reference, so every other mistake passed too: spaces, bullets, braces, a rounded number, or a row that a spreadsheet had quoted whole. It also sized its buffer by the file, and a pipe has the size 0.

**Fix.** `parse_reference_list` accepts a line only if it has no sign of standing for another text. Quoting permits separators, but exporters quote by themselves, so it cannot override the other checks; `--verbatim` does.
The first fix guessed whether a quoted value with one delimiter is a row. A second tester (a model) passed it with `"INV-1,700"`, so every such value now needs the option.
Listing every word of a doubtful line was rejected: it would block unpaid references for good.

**Tests.** `reference_list_test.cc`, and `test_lost_ranges.py` with a pipe.

**Cost.** An unquoted reference with a space or a bar, or one with punctuation at an end, now needs quotes or the option. One with `,`, `;` or `|` needs both, so `test_lost_ranges.py` passes the option.

**What remains.** No reader can notice a wrong column, an omitted reference, or leading zeros that a spreadsheet has dropped.

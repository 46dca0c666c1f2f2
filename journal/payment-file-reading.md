# Reading payment files

## Problem

A file of 1,000,000 transfers must be checked completely before anything is sent, in bounded memory, and then settle at
100,000 per second. Files come from spreadsheets, and a misread amount moves real money.

## Parser and passes

| Option | Result |
|---|---|
| pugixml | Not tried. It builds a tree, so memory grows with the file |
| expat | Not tried. It has no built-in windows-1252, which Windows tools declare |
| libxml2 SAX | Chosen. 885 MB with 1,000,000 transactions checked in 5.3 s and 41 MB, of which libxml2 is 41% |
| libcsv | Chosen. 1,000,000 rows checked in 1.5 s and 41 MB |

Parsing twice, to check and to send, would cost those 5.3 s again, and the file could change in between. So the first pass
writes the checked instructions to an unlinked spool file, and the second reads only that.

The check cannot overlap the sending, by requirement, so pacs.008 is limited by one thread: see docs/performance.md. The next
step would be to parse byte ranges of the file in parallel. That needs a scan for element boundaries outside the XML parser,
which comments and CDATA sections can mislead, so it was left out. So was a second thread for the handlers: of 2.5 s for 500,000
transactions, libxml2 and its callbacks take over half, which bounds the gain at about 1 s of the run's 7.5 s.

Sending is limited by the same thread, which reads the spool and writes the report. For 400,000 transactions, in one run each,
stdio buffers of 256 KiB instead of 4 KiB halved its kernel time (1.36 to 0.68 s). With a table for XML escapes, the whole run fell
from 5.9 s to 5.2 s. The check alone went from 2.5 s to 2.4 s.

## Payload

The raw bytes of a transaction would differ after a change of indentation, line ends or prefixes, and the same file saved
again would be rejected as AM05. They would also lack their namespace and group header. The payload is therefore written anew,
as a whole message with that one transaction.

## Ambiguity

`1,234` could often be resolved from other rows or from the delimiter. It is refused instead: a semicolon file from one
locale can hold amounts pasted from another, and the error would be a factor of 1,000.

The first idea was to allow any trailing empty fields. With the columns `amount,note`, the row `12,50,` would then read as 12
with the note "50". The field count must be exact when an unchecked column follows the amount.

Control sums were meant to be errors. Both public samples have a `CtrlSum` that differs from their amounts, and
`IntrBkSttlmAmt` is unambiguous, so the first version only warned. That default was wrong: a file that states both 5,000 and
10,000 for one payment was paid, and the gateway printed the warning where its caller never saw it. Refusing only messages with
several transactions would have accepted the samples, but a wrong amount is no less likely in a single one. A mismatch is now an
error, and the samples, which need `--bic` in any case, settle with `--allow-control-sum-mismatch`.

166 mechanical variants of three files (separators, encodings, number and date spellings, titles, damage) gave no silent
misreading. Two with the same content were refused on purpose: `5.000E+03` is how a spreadsheet shows a number that it may
have rounded.

## Receipts and resuming

One file per receipt would be 1,000,000 files of about 1.5 KB. The journal keeps the ranges as they arrive, about 220 bytes
per transfer. It needs no checksum and no sync per record: a record is verified again when read, and anything after a bad
one is fetched again, since a resubmission returns the original receipt.

## Schemas

The pacs.002 and camt.053 of the tests were validated once with xmllint, against the schemas in github.com/moov-io/iso20022:
camt.053.001.08, and pacs.002.001.11 with its namespace changed to version 10, which that repository lacks. The schemas are
not in this project, so no test repeats this.

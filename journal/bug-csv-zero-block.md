# A block of zero bytes hid rows of a CSV file

**Found by** an independent tester (a model) of the clients. A crash can leave a block of a file zeroed. If it began in one row's `payload` and ended in another's, the rows between were not paid, and `submit` exited with 0.

**Cause.** A payload accepted any bytes. XML and JSON already refused a zero byte.

**Fix.** A zero byte in a title, the header or any field refuses the file. The check follows the conversion from UTF-16. **Cost.** A CSV payload cannot hold a zero byte.

**Test.** `CsvReader.RefusesZeroBytesThatReplaceRows`.

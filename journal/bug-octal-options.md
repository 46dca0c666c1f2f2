# An option with a leading zero was read as octal

**Found by** an independent tester (a model) of the clients. `--transfer-count 010`, as a fixed-width trailer gives it, accepted a file of eight rows, and a padded `watch --cursor` repeated entries.

**Cause.** CLI11 converts with `strtoull` in base 0. That also turns `-1` into the largest 64-bit value.

**Fix.** Every integer option of `lemark` loses its leading zeros before the conversion, and an unsigned one refuses a minus sign. `lemarkd` has no integer option. **Cost.** None.

**Test.** `test_integer_option_is_decimal`.

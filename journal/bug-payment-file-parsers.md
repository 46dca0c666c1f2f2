# Payment files were read as other payments

**Found by** independent testers (models) of the connectors and of the clients. Each has its own cause. The tests are in `tests/unit/payments`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A zero byte or an encoding error after a root element dropped the rest of the file. JSON lost what followed a zero byte | The libraries take either for the end of the input | Unconsumed input is an error | `RefusesAZeroByteAfterARootElementAtAnyOffset`, `RefusesAnEncodingErrorAfterARootElement`, `test_bad_json_is_refused_with_its_cause` |
| A new payment was `ACSC` and unpaid | An envelope's duplicate flag lasted until the end of the root | It ends with the innermost element that has a message. A flag that no message follows is an error | `DuplicateFlagCoversOnlyItsOwnEnvelope` |
| A resend with Swift's `PDE` paid | `DuplicateHistory` was skipped | `PDE` and `PDM` are flags | The same |
| A message in `Signature/Test` settled | Messages were read inside skipped elements | It is refused | `RefusesAMessageInsideAnInformationalElement` |
| A reference that LibreOffice had rounded paid again | The pattern had only Excel's exponent | Any exponent, in either letter case | `RefusesARoundedReferenceInEveryNotation` |
| A future payment settled | Dotted dates ignored `--date-order` | They follow it, and count in the check for mixed orders | `DottedDateFollowsTheDateOrderAndIsDayFirstWithoutOne`, `RefusesADottedDateBesideAMonthFirstDate` |
| `001,000` was read as 1 | A leading zero excluded digit grouping | It is ambiguous | `RequiresDecimalMarkForThreeTrailingDigits` |
| A member's own account was ignored | Only the nearest agent was compared, and names only in exact case | Every agent, in any case | `RefusesAMembersOwnAccountAtAnyPositionOfTheChain`, `RefusesALedgerAccountInAnyLetterCase` |
| A message to a test BIC in `OrgId` settled | An early return | Both forms are checked | `RefusesAMessageThatMovesNoMoneyOnTheLedger` |
| Concatenated files with XML declarations were refused | A declaration was not taken for the start of a root | It is | `ReadsConcatenatedFilesWithTheirDeclarations` |

**Not changed.** An `AppHdr` covers only the next message: files mix flagged messages with others that have no header. `1'000,000` is 1000, since the apostrophe is its group separator.
A quoted `payload` loses its surrounding white space; keeping it would turn the rerun of an earlier file into AM05.

**Cost.** Some files that were accepted are refused, such as one that is padded with zero bytes.

# The browser verifier refused good mails, and misdescribed two kinds of payment

**Found by** a tester (a model), in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A real payment "moves no real money" | The verdict asked whether the history is a drill's, not the entry | The entry's index is compared with the drill's resume checkpoint. A statement can span it |
| "The ledger refused to pay" a cancelled payment | One sentence served every outcome | DS02 has its own |
| An encoded mail or an attachment is not verified | Nothing decoded MIME | postal-mime does. A genesis file or checkpoint in a mail is refused, since the sender would choose the trust anchor |
| Wrapped text fails twice | Values are single lines | `joinWrappedLines` joins them. Signatures still cover the result |
| A footer fails as an input | 40 characters of base64 counted as a damaged file | URLs and fingerprints do not count |
| Next or a search skips 185 rows | The controls are sticky, and the scroll position stayed | The table's top scrolls into view |
| A reference has one character per line | Only its column could wrap | The first three wrap, and have a minimum width |

A second tester (a model) found two regressions of these fixes:

- An attached disclaimer, or `Payment history.pdf`, counted as a possible history, and spoiled the verdict on the receipt. An attachment of no known format is now an input only if it has a proof's header, is an archive, or is named like a history or receipt without being a document.
- A UTF-8 mail that is labelled `us-ascii` lost the dash of its signature lines. The page restores it.

**Tests.** `test_page_mail.py`, `test_page_statement_layout.py`, `test_page_input_order.py` and `test_recovery_drill.py`.

**Cost.** The page grows from 74 to 167 kB, and has a second dependency.

**What remains.** A mail that has its receipt only in an HTML body is not verified.
The second tester saw three more cases, without a reproduction. A `format=flowed` mail with a trailing space before the receipt is not verified, nor is a history that is wrapped at 990 columns. A body whose receipt lacks its first line gets no verdict beside a valid attachment.

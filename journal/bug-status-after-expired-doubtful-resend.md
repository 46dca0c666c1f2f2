# A paid resend had the status `unknown` after an attempt had got DT01

**Found by** two independent testers (models).

**How it showed.** An original got DT01, and so did its flagged resend with a new UETR and date. With a new `CreDtTm`, the resend settled. Its UETR was `unknown` on every host, and had no receipt.

**Cause.** The only alias entry and binding describe the first attempt. A doubtful binding accepted only an entry with that attempt's payload, which includes `CreDtTm`.

**Fix.** The entry of the ledger reference is the resend's if its payload has the queried UETR. It also is if the resend may execute, as DT01 shows, and the values, dates and creditors are equal.

**What remains.** A resend that first got AM05 stays `unknown`, even if a later run answers it as a replay of another resend. `tests/known_issues/test_two_resends_in_one_message.py` shows that.

**Test.** `test_resend_has_the_status_of_its_answer_after_an_expired_attempt` in `tests/integration/test_resend_beside_refused_transaction.py`.

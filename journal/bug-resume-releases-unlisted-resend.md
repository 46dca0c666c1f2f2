# `payment resume` released a resend that no list had shown

**Found by** a tester (a model). A cancelled payment was resent between `payment list` and `payment resume`, and was paid.

**Cause.** Such a resend renews the pause ID, and the libraries and the gateway take that ID from their caller. The command read the newest one itself.

**Fix.** `payment list` prints the ID, and saves it in the state directory. `payment resume` refuses unless the current ID is the saved one or `--pause-id`, or no payment is open.

| Option | Result |
|---|---|
| A required `--pause-id` | It breaks every script that follows the documentation of release 1.3.0 |
| Resume as before if no list is saved | A list on one host would not protect a resumption on another |
| Renew the ID for every payment that opens during a pause | A busy member could never resume |

**Cost.** A script that resumes open payments without a list must add one.

**What remains.** Any `payment list` of that member with the same state directory counts as the check. A resend with a new `created_at` [equals a new payment](bug-cancelled-payment-after-recovery.md#what-remains), and keeps the ID.

**Test.** `test_resume_releases_no_resend_that_follows_the_list`. `test_queued_files.py` resumed without a list, and now lists first.

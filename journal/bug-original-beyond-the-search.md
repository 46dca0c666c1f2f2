# A resend paid again if its original preceded the search

**Found by** the author of the markers.

**How it showed.** An original without a marker, as an earlier release sends it, was not found behind 500,000 later entries of any member. By the code, neither was one behind
20,000 payments of its amount and creditor, nor the marker of an unsent one behind 4,096 others.

**Cause.** The searches had limits, and reaching one counted as finding nothing.

**Fix.** They have none. A state directory reads the member's feed from its start, once, and an unreadable part fails the run. After a disaster recovery, it reads again only from 500,000 entries before the recovery.
If history is lost for good, the error names `--search-from-index`.

**Rejected.** A limit in time, such as the duplicate window: a resend has no reliable date of its original, so it would only move the hole.

**Cost.** The first ISO 20022 file of a state directory, also after the upgrade, reads the member's whole feed, and needs the archives. The database keeps about 100 bytes per payment of another sender.
A new payment reads, once, every such payment with its amount and creditor, and the first flagged message reads every marker. None of this was timed on a long history.

**Test.** `test_resend_of_an_old_original_without_a_marker_pays_once`. The limits of 20,000 and 4,096 have no test.

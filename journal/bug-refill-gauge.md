# The gauge reported an empty archive as filled

**Found by** a tester (a model). A script replaced both archives in turn, and waited for `history_unarchived_segments` to be 0 in between. It was 0 for up to 0.4 s after `adopt-archive`, and the history was lost.

**Cause.** The command only writes `refill-request`. The count followed an archiver step and a status sample later, and was also 0 after a start.

**Fix.** Each sample carries the ID of the request that its count covers. A scrape reads the request's ID first, and reports at least 1 unless they are equal. A read that fails or hangs for 1 s counts as unequal.
Making the command wait was rejected, since the replica may be stopped or about to restart.

**Test.** `test_no_scrape_after_an_adoption_reports_an_empty_archive_as_filled`.

**Cost.** One small read per scrape of a replica with archives.

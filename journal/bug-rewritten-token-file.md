# A removed token kept paying while its file was rewritten often

**Found by** a tester (a model).

**How it showed.** An agent replaced the token file every 0.2 s with the same new content, and the removed token still paid after 10 s.

**Cause.** Content was adopted after two equal reads, and the comparison included the inode and the change time.

**Fix.** Only the text is compared. While even that keeps changing, a scope that two consecutive reads lack is revoked.

**Cost.** A new token still waits for two equal reads.

**Tests.** `test_removed_token_is_revoked_while_its_file_keeps_being_replaced`.

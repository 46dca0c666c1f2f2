# An object that its S3 server refused to serve was never repaired

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** One bit flipped on the disk of an S3 server, which then closed the connection at each read of that object. No replica rewrote it, and eviction stopped.

**Cause.** Every failure except `NoSuchKey` counted as an outage of the whole archive.

**Fix.** If the archive still shows its marker, the copy counts as bad, and is rewritten from a good one. The same holds for catalog pages and certified manifests. An unreadable marker needs `lemarkd adopt-archive`.

**Cost.** A read that fails for another reason can cause a needless upload.

**Test.** `ArchiverTest.RewritesAnObjectWhoseReadsFailInAResponsiveArchive`.

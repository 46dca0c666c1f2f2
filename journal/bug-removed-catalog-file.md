# A catalog file that was removed from a running replica stopped its sealing

**Found by** an independent tester (a model) of the archives, in a randomised fault run.

**Symptom.** Every later seal and repair failed with "No such file or directory", until a restart.

**Cause.** The catalog appended to its file whenever it knew the file's size.

**Fix.** It rewrites an absent file from memory.

**Cost.** One `stat` per record.

**Test.** `ArchiverTest.RewritesACatalogFileThatWasRemoved`.

# Audit and recovery failed on the root of an ext4 volume

**Found by** an independent tester (a model) of the environment. Both commands ended with `Permission denied` for `lost+found`. A `.DS_Store` among the snapshot's pieces made an audit `INVALID`.

**Cause.** They descended into every subdirectory, and took every file for their own.

**Fix.** Data directories, archives and directories of receipts skip what file systems and file managers create (`foreign_entries.h`).

**Test.** `test_files_of_the_file_system_are_ignored`.

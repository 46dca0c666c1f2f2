# A bare mount point, a copy of an archive or a scratch bucket counted as a copy

**Found by** the project's own review, and shown on real processes by an independent tester (a model).

**Symptoms.** A volume that was unmounted and mounted again within one pass lacked evicted objects. History was evicted to recent copies of both archives, and was lost with them.
A new ledger evicted to scratch buckets that all replicas had mistyped alike, and whose objects then expired.

**Cause.** Only the presence of a marker identified an archive, and each access resolved the path anew. A majority's claims registered any empty prefix.

**Fix.**

- Each write and read-back of a directory archive goes through a descriptor of its root, and fails if that is not the directory in which the marker was last verified.
- The replica records what a copy of its marker cannot have: the inode and creation time (the change time if there is none), the subvolume on btrfs and ZFS, or `Last-Modified`. A copy needs `lemarkd adopt-archive`.
- A new archive needs that command too if its bucket or directory holds anything unrelated, except objects under 8 bytes, as a test of the access leaves. The first attempt listed the bucket only without a prefix, which the testers' S3 mocks fail, so a failed listing is repeated per initial character.
  A bucket that announces the expiry of the marker never counts.

The reproduction of the scratch buckets waits for an eviction, which no longer happens, so it ends as a setup error. The tests check the refusal directly.

**A regression**, found by an independent tester (a model) of the fix. A gateway answered a marker's PUT with 504 and applied it after the retry. That changed `Last-Modified`, so the replica took its bucket for a copy until an adoption.
A marker's PUT is repeated only after a definite rejection, and uses a new connection; after any other failure the next check writes another name. `test_marker_whose_write_may_have_been_applied_is_not_written_again` shows it.
The same tester saw `chown -R` have that effect on a file system without creation times. That stays: the replica keeps its local copies, and names the command that ends it.

**What remains.** A block-level clone, or a replicated bucket behind the same URL, equals the original in everything that a replica can read. Only a confirmation after every mount or reconnection would exclude it,
which would stop archiving at every reboot. An empty bucket without an expiration rule equals the one that the operator has just created, and keeps the objects until someone deletes them.

**Cost.** One `adopt-archive` per replica after an archive is restored or copied in place, and one for a new prefix in a shared bucket. The file `archives` gets lines that earlier releases ignore.

**Tests.** `VolumeArchiveTest.VolumeThatIsMountedBetweenTwoChecksIsNeitherWrittenNorReadBack`, `test_recent_copy_of_an_archive_counts_only_after_its_adoption`, `test_copy_of_a_bucket_needs_adoption`,
`test_bucket_with_unrelated_objects_needs_adoption` and `test_bucket_whose_objects_expire_is_no_copy`. In `tests/known_issues/`, `test_clone_of_an_archive.py` and `test_mistyped_empty_bucket.py` show what remains.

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

**Clones and empty buckets.** The first fix left both open.

- A new bucket needs `adopt-archive` for one replica, and the command refuses a URL that is not configured. A local cluster's bucket on a loopback address is exempt, as its directories are, through `history.allow_local_archives`.
  So the test sets that key to its default, and runs three replicas; its assertion is unchanged.
- The identity includes the creation time of the archive's root, which a tree of hard links lacks, and the volume's persistent ID from sysfs or the mount table. The device number would change at a reboot, and a file system's UUID is cloned.
  Only loop devices were tested on a real kernel. The attributes of LVM, LUKS, RAID, SCSI and NVMe were not, and the server of a network mount only on a sample of the table.
- The marker was renewed after every fourth segment, so a clone could lack three evicted ones. It is renewed between each upload and its eviction,
  also if the count of archived segments has fallen, as after a wipe. An independent tester (a model) found that case by reading; `ArchiveChangeTest.MarkerIsRenewedAfterTheSegmentCountHasFallen` shows it.
- A lifecycle rule with a filter spared the small marker, as an independent tester (a model) of the operator's tools also showed. Every read-back checks for an expiration.

**What cannot be fixed.** A complete clone that answers under the original's URL, server name or device ID gives the same answer to every call as the original would, and the failover need not interrupt a connection or a mount.
No rule can refuse one and accept the other. Nothing is lost at that point, since the clone has every evicted segment, and the original is refused once it is behind. A loss needs an operator who discards such clones of both archives.

**Cost.** One `adopt-archive` per replica after an archive is restored or copied in place, and one for each new bucket. One marker per segment, replica and archive, and one more catalog record per eviction. A volume that gets another persistent ID needs an adoption. The file `archives` gets lines that earlier releases ignore.

**Tests.** `VolumeArchiveTest.VolumeThatIsMountedBetweenTwoChecksIsNeitherWrittenNorReadBack`, `test_recent_copy_of_an_archive_counts_only_after_its_adoption`, `test_copy_of_a_bucket_needs_adoption`,
`test_bucket_with_unrelated_objects_needs_adoption` and `test_bucket_whose_objects_expire_is_no_copy`. `test_clone_of_an_archive.py`, `test_mistyped_empty_bucket.py`, `test_bucket_in_which_only_large_objects_expire_is_no_copy`
and `ArchiveChangeTest.CloneThatLacksTheLastEvictedSegmentIsNotCounted` show the later fixes. What remains is [a limit](storage-identity.md#complete-clones).

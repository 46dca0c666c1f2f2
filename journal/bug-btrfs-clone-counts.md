# A block-level clone of a Btrfs archive counted as the archive

**Found by** an independent tester (a model) of the fix for [clones](bug-wrong-storage-counted.md).

**Symptom.** A replica evicted segments to a clone on another device.

**Cause.** Btrfs reports an anonymous device number, so the identity had only the subvolume's ID, which a clone keeps.

**Fix.** It includes the sorted IDs of the file system's devices from sysfs. ZFS, FUSE and CephFS show no such devices there, so a complete clone of a pool or of such a file system remains a known issue.

**Cost.** A Btrfs archive needs `adopt-archive` after a device is added, removed or replaced.

**Test.** `test_block_level_clone_is_refused_and_its_original_is_accepted[btrfs]`. Its ext4 case keeps its assertions, with an image of 32 instead of 16 MiB.

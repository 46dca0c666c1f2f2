# The test of a cloned Btrfs archive failed now and then

**Found by** a run of `.ci/run` beside other processes.

**How it showed.** `test_block_level_clone_is_refused_and_its_original_is_accepted[btrfs]` timed out, because the replica refused the original too.

**Cause.** The test's setup. A mount namespace that another process created during the test kept the clone mounted. Btrfs then gave the original a temporary ID, as the kernel's log showed. The replica kept its local copies, which is safe, and needs `adopt-archive` in that case.

**Fix.** The test removes the mount point after each unmount, which ends the mount in every namespace. Its assertions and timeouts are unchanged.
With an `unshare -m` while the clone is mounted, it failed before the change and passes after it. An independent tester (a model) judged the old test wrong, and the new one as strict.

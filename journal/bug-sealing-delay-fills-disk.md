# Delayed segments filled a disk's reserve

**How it showed.** In the scenario `full_disk_with_archives_down_refuses_writes_and_resumes`, one replica stayed full after the archives had returned, or stopped on a failed write of its log.

**Cause.** A replica seals a segment after a random delay of up to 2 s. If further segments closed meanwhile, they all waited: 57 in that run. Writes are refused by the free space, which did not show their 275 KiB of indexes.
That was more than the reserve of 256 KiB. The sealing then took the last byte, and an eviction needs space for its own records. A listing of the files at the refusal showed it: the replica with the most free space had no index yet.

**Wrong guess.** The failure appeared only at version 3, so the duplicate window looked guilty. The version only changed the random delay.

**Fix.** The delay ends when a second segment closes. With the default sizes, a segment takes longer than the delay at 25,000 transfers/s.

# Identity of archives and directories

## Problem

A directory archive counted as reachable if its root existed. An unmounted volume leaves an empty mount point, so replicas uploaded to the
root file system, read the objects back, and evicted their own copies. After the volumes were mounted again, receipts of that period were
unreadable. A replica that was started on another ledger's data directory treated it as damaged, and overwrote it.

## Options for archives

None of these differs in speed, so they were compared by the cases that they get wrong. Only the last was built.

| Option | Gets wrong |
|---|---|
| Compare `st_dev` with the parent's, or remember it | S3, bind mounts, and NFS, whose device number changes with each mount |
| One identity object for each archive | Seven replicas create it at once, and neither interface has a portable create-if-absent. A copy of an archive has the same identity as its source |
| Any marker of this ledger suffices | A mount point that was once used by mistake stays valid for good |
| A command that initializes each archive | Every existing deployment stops archiving at the upgrade |
| A marker for each replica and location, recorded in the signer directory | The very first use of an unmounted directory, which looks like a new archive |

The record is in the signer directory because a wiped data directory must not make a replica forget its archives. Two locations are the
same storage if each shows the other's marker; one direction alone is an archive that was seeded by a copy.

Registration happens at the first upload, not at the start, since volumes are often mounted after a first trial start. Two groups of replicas
know that an empty location is wrong even at their first use: those whose catalog already has archived segments, and those that joined a running ledger.

For a founding replica, the device number decides after all, but only at the first write and without being stored: an empty directory on the
file system of `/` or of the data directory is refused. A mount point on a third file system, or a mistyped empty bucket, still passes.

The identity is checked before each write and at both ends of a segment's pass. That adds about eight small reads to a scrub of two archives.
A volume that is unmounted and mounted again between two such checks is not noticed until the next scrub.

The first run of the simulator archived nothing: its two archives are on different disks under one path, and the record is keyed by location.

## Directories

An `identity` file alone would accept every directory of the first release, and content alone would refuse a directory whose first frame the
host has edited, from which a replica must recover. So the file decides if it is intact, and otherwise content that has passed its checksum:
the genesis in the snapshot, the first frame's root, or a certificate. A trace directory needs no file, because each segment names its key.

## Outdated copies

With old copies mounted in the place of both archives, the replicas found their markers, and evicted 8 segments to those copies. This can happen if an archive was
copied to a volume that is then mounted over it. Requiring the last evicted manifest was rejected, because a lost object would then stop the scrub that repairs it.
The marker is now replaced after every fourth archived segment. A copy that is newer than the last replacement still passes.

## The first use

A mount point on a third file system and a mistyped bucket still passed. Requiring a command for every new archive closes both, but a new ledger that follows the release's instructions
with two empty buckets would never archive. So an empty location must show other evidence. A directory must be the root of a file system, which an unmounted mount point never is. And
every new location must show claims from a majority, which one host's typo or local disk cannot. A majority that shares a typo for an existing, writable bucket cannot be told from a correct setup.

Waiting for claims first used the archiver's backoff of up to 8 s. In the full-disk scenario, the first replica to claim then stayed full while the others took writes, and stopped. It now polls.

## Complete clones

A replicated bucket, a cloned ZFS pool or a FUSE mount can take over the original's URL, server name or device ID. No rule can refuse it:

- **History A.** One storage system serves the location throughout.
- **History B.** Each write is also applied to a clone, with its metadata. Between two requests, a proxy or the kernel's mount switches to the clone. The connection and the mount stay.

By induction over the requests, the clone has in B the state that the original has in A, so every response, attribute and delay can be equal. That covers a fresh marker, a version ID, a challenge and any stored secret:
what was written before the switch is replicated, and what is written after it reaches the clone. A replica therefore does the same in both. In A it must evict, or its disk fills. So it evicts in B.

That eviction is correct: each clone has the whole history, and the segment is stored twice. The loss needs a further event, the destruction of the storage that serves as each archive, which in A loses the same segments.
The default fails safe where the histories first differ. The marker is replaced before each eviction, so an original that returns lacks it. It counts as an outage, gets no write, and permits no eviction until an operator adopts it
(`test_original_bucket_is_refused_after_an_eviction_to_its_replica`).

The expected failure `test_bucket_replica.py` replaced the mock's objects by an equal dictionary, and required that eviction stop. Only a replica that never evicts could pass it, so that test replaces it.

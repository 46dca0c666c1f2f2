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

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Identity of an archive

At its first upload or scrub, a replica writes a marker with a random name under `identity/` in each archive. It records the name in
the file `archives` of its signer directory, with properties that no copy of the marker has:

| Archive | Recorded properties |
|---|---|
| A bucket | The marker's `Last-Modified` |
| A directory | The marker's inode, the creation times of the marker and the directory, and the volume's persistent ID. That is the ID of the block device, of the Btrfs subvolume and its devices or of the ZFS dataset, or the name of the NFS or SMB server |
| A directory on a file system without creation times | The change time instead, so `chown` or `chmod` of a marker makes the archive look like a copy |

The replica looks for its marker before each write, and before and after it counts a copy. A directory must be on the same volume for every access in between.
After each archived segment, and before its local copy goes, a new marker under `generations/` replaces it. So a clone that lacks an evicted segment lacks the marker too.

| The location holds | The replica |
|---|---|
| Its marker | Uses the archive |
| Not its marker: an empty mount point, another volume or bucket, or a copy of the archive | Treats it as an outage: writes nothing, keeps its local copies, and sets `has_archive_error` |
| The same storage as another of its archives | Counts one copy |
| Markers or segments of another ledger only | Treats it as an outage |
| At the first use, markers or segments of this ledger | Registers it. So an archive can be copied or moved to a new location |
| At the first use, nothing, on the file system of `/` or of the data directory | Treats it as unmounted, unless `history.allow_local_archives` is set, as `lemark cluster up` does |
| At the first use, nothing, at the root of a mounted volume | Writes only a claim under `claims/`, and registers the archive once it shows the claims of a majority. So storage that a minority reaches by mistake never counts |
| At the first use, nothing, in a bucket, or beside unrelated files | Treats it as mistyped. With `history.allow_local_archives`, a bucket on a loopback address that holds nothing unrelated counts like a mounted volume |
| At the first use, nothing, in any other directory | Treats it as unmounted |
| Nothing, and the replica has joined a running ledger, has lost an archive from its configuration, or has used that location before markers existed | Treats it as an outage |

To accept an empty location in the last three rows, run this for one replica, as its user. To replace an archive by an empty one, a copy or a backup at the same location, run it for each.
The replica may be running. Keep the other archive until `history_unarchived_segments` is 0 again.

Reads need no marker, because each is checked against a digest. A complete clone under the original's identity, such as
a replicated bucket at the same URL, [is the archive](../docs/trust-model.md#limits-that-no-design-removes), and the original is refused from the next segment on.

### Filling an archive

A replica makes one pass over an archive that is added, adopted or returns to the configuration. It does so for every archive when one leaves the configuration, and after a disaster recovery.
The pass reads the archive's whole history and the certified catalog, and copies what is absent or damaged, also from archives that are full or read-only. It continues after a restart,
and returns later to a segment that it cannot copy. Each archive has its own. Uploads and evictions come first: while they have a backlog, a pass gets one step in 65.
A pass records its start and its end under `refills/`. A new replica that finds the latest one unfinished makes a pass too, so the replicas may be replaced meanwhile.

A segment needs only two copies. So one of three archives gets the segments of its outage only from such a pass, or from scrubbing.

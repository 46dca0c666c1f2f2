# A replica that was rolled back in place voted at once

**Found by** a review of the known issues, and shown by an independent tester (a model).

**How it showed.** Four of seven replicas committed a transfer. The files of one of them got their earlier contents, and it formed a majority with the
other three. The receipted transfer became `UNKNOWN`, and its ID was used again.

**Cause.** Only the inode and creation time of `state` showed a restore, and a snapshot of a volume keeps both.

**Fix, within one boot.** After each save, and before anything relies on it, the signer writes its state to a file in `/dev/shm`. A start whose
state lacks a recorded term, vote or co-signature treats it as lost, durably, and recovers through a nonce. The comparison uses the promises and
no counter: an earlier build restarts the counter, so a rollback of the program would have lost every state.

The record was first named after the directory's path. A second independent tester (a model) mounted a volume's snapshot at another path, got an empty record, and lost receipts.
The name derives from the key, the user and the directory's inode and creation time, which a snapshot keeps. The key alone would couple copies of one directory that run on one host, whose state is lost anyway.
A rollback that also changes the user is not detected.

**Cost.** One hash and one write to memory per save. A cluster whose volumes are all reverted within one boot needs a disaster recovery, as after a restore from copies.

**Tests.** `test_rolled_back_replica_loses_no_receipted_transfer` and `SignerTest.StateThatLacksARecordedPromiseIsLost`.

## Open: after a reboot

`tests/known_issues/test_rollback_across_reboot.py` shows it. No attempt has been made yet. A design:

- A start without a record is *unconfirmed*. A quorum that contains an unconfirmed replica needs one more voter. With one rolled-back replica, any
  such quorum meets every earlier majority in a replica that is not that one: 5 of 7 and 4 of 7 share two.
- Votes and barrier replies can carry the flag. A co-signature cannot, since a certificate of a bare majority is a receipt for every verifier. So
  an unconfirmed replica should withhold its co-signature until it is confirmed, and be confirmed by a leader that such a larger quorum has elected, or else by the nonce of a lost state.
  It must also not vote twice in a term that it has forgotten, which the larger quorum covers.
- The flag must be in the signed vote, or followers cannot check an election certificate. That needs a format version, new steps in the spec, and a new proof.
- The record should be written only once the replica is confirmed, or a second start would confirm it. Today every start writes it.
  A state of a new ledger, and the first start after an upgrade, have no record either, and need a rule.
- After a power loss everywhere, five of seven resume, and four need an operator's confirmation that no disk was restored. Three replicas need all three.
  To withstand k rolled-back replicas, a quorum needs k more voters: for k = 3, all seven.
- A snapshot that includes memory restores the record too, and the process cannot tell it from a pause. Only something outside the
  machine's state can, such as a VM generation ID.
- `Environment::open_volatile_record` returns nothing in the simulator, which needs a file that a power loss erases, and a fault that restores files in place.

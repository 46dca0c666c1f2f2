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
Another user has no record, which counts as a reboot.

**Cost.** One hash and one write to memory per save. A cluster whose volumes are all reverted within one boot needs a disaster recovery, as after a restore from copies.

**Tests.** `test_rolled_back_replica_loses_no_receipted_transfer` and `SignerTest.StateThatLacksARecordedPromiseIsLost`.

## After a reboot

**Cause.** A reboot erases the record, and nothing else on the machine shows that its disk is the latest.

**Fix.** A start without a record is *unconfirmed*, and writes no record, so a second start confirms nothing. A quorum that counts such a replica must remain one without it. With one
rolled-back replica, every quorum then holds a majority that has forgotten nothing. The replica is confirmed as a lost state is restored, by the commit of a fresh nonce.
Unlike a lost one, it helps to commit that nonce, so five of seven resume after a power loss everywhere. It answers no read barrier, so a barrier needs a majority of others.

Votes and co-signatures keep their signed form, and four new messages carry the flag. Only replicas see single signatures, and they assemble a certificate only under the larger rule.
So receipts, logs and verifiers are unchanged. A key holder that breaks the rules could assemble a smaller one, but only a second fault, the rollback, makes that false.

| Case | Rule |
|---|---|
| A new ledger or replica, also after a disaster recovery | `keygen` writes the first record. An unused state without one is unconfirmed, since a machine can be reverted to before its first start |
| The first start after an upgrade | Unconfirmed. Earlier builds certify its nonce as they do that of a lost state. It sends them no vote or co-signature |
| One or two voters | No majority of others exists, so an operator confirms |
| A change of the voters | The rule holds for each voter set. Learners are confirmed like voters |
| A forgotten vote | No quorum rests on the second one. After the nonce, the first cannot complete a majority, because its ballot is behind the marks of one |
| A forgotten leadership | Voters repeat their vote of a term on request, which would elect the replica again, with another log. So they repeat it to an unconfirmed candidate only if they granted it to that process |

**Designs that failed.**

- *Confirmed by a leader that a larger quorum has elected.* A forgotten vote can still be in flight to a candidate of a later term, and a member of the larger quorum can vote for that
  candidate afterwards. Only marks above the old ballot exclude that.
- *Ask a majority of the others for their terms and marks.* They can vote or co-sign after they answer, and complete a majority with a forgotten signature.
- *No cost.* Four rebooted replicas, of which one is reverted and three lag, have the same disks as four in a run in which nothing more was committed. No rule can tell the two apart.

**Cost.** After a power loss everywhere, exactly four of seven need `lemark replica confirm-state`, and so do two of three. So does a bare majority of which one has rebooted.
During an upgrade, rebooted replicas of the two builds form no quorum together. Each reboot adds a nonce entry, and the replica serves no read until that commits.
A transfer takes one more bit operation per co-signature. The validator's checkpoint has state version 3.

**Several replicas at once.** To withstand k, a quorum must remain one without any k of its unconfirmed members. After a power loss that takes six of seven for k = 2, and all
seven for k = 3. No k above 3 is possible, since four reverted replicas can be all the signers of a receipt. The messages would stay as they are.

**What the proof covers.** One replica, rolled back to any state any number of times, with every other fault. It assumes that no operator confirms that replica.

**Tests.** `tests/scenario/scripts/rollback_scenarios.cc`, `tests/integration/test_rollback_across_reboot.py`, the simulator's `fault.reverted_disk`, and seven mutants of the specification.

A review of this fix found that [an earlier build](bug-reverted-to-earlier-build.md), [a lone replica](bug-lone-replica-confirmed-itself.md) and
[an outdated record](bug-outdated-volatile-record.md) evaded it, and that the validator [charged a correct voter](bug-late-candidate-charges-voter.md).

**Review of the changed tests.** The same tester read every test that the fix had changed. The specification and the validator were not loosened. But a simulated
crash is a power loss, so some negative assertions had become true for a second reason.

| Verdict | Action |
|---|---|
| Weaker: `any_four_resume_after_power_loss_and_three_do_not`, `signer_behind_its_own_cosignature_is_lost`, `partition_damaged_signer`, `vote_survives_power_loss`, `election_needs_majority_of_each_voter_set` | Each confirms its restarted replicas before the negative assertion |
| Weaker: the disaster seeds confirmed every replica | They confirm only a bare majority that has not resumed |
| Partly weaker: a confirmation could hide a kill that counts as a reboot | The simulator fails any unconfirmed start whose record it has not erased |
| `VerdictTest.IsIncompleteWhile...` did not check where it cuts its recording | It does |
| Four new mutants accept a failure of any promise | Unchanged: which promise a random walk breaks first depends on its seed |
| The fault suite's power loss keeps the volatile record | Unchanged. The simulator and the integration tests erase it |
| All others are as strict | None |

The review also found that `confirm-state` stopped at the first replica that failed, and hid those that it had confirmed. It continues and reports each:
`test_confirmation_continues_after_a_replica_that_is_down`.

## Open: a snapshot with memory

Take two runs. In one, the machine is paused at time t and resumed later. In the other it runs on, co-signs a transfer, and is then reverted to its disk and memory at t.
The three replicas that it then reaches were cut off from t on. Every bit on those four machines, and every message between them, is the same in both runs, and a clock shows
the same gap. Four of seven must resume after the pause, so they also do after the reversion. Only something outside the machine's state can differ, such as a hypervisor's generation ID
or a hardware counter. Treating every pause as a reboot would not help either, since the host sets the clock. `tests/known_issues/test_rollback_with_memory.py` shows it.

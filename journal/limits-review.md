# Attempts to refute the arguments that a known issue has no fix

The design for 1.3.0 called these known issues impossible to fix. An engineer who had not written the arguments attacked each one, by reasoning only.
Those that stand entirely moved to the [trust model](../docs/trust-model.md#limits-that-no-design-removes).

| Issue | Attack | Verdict |
|---|---|---|
| Reverted replicas, while all others are silent | A client's receipt can expose the loss, but only after it | Stands. It does not cover a replica that replies and is slow, which stays a known issue |
| One key forks seven voters | Any larger quorum gives up the third crash | Stands. [Fork proofs](fork-proofs.md) limit the damage |
| Several logs while a replica is down | A client's certificate would decide, but its absence proves nothing | Stands |
| One replica's false answer | Signed answers would give blame, not truth. Balances in the certified tree would prove a balance, but not its freshness | Stands |
| Release 1.0.0 on unguarded directories | No code of ours runs there | Stands |
| A complete clone of an archive | A fresh object exposes a clone that was taken earlier, but not one that is replicated until the switch | Stands only for replication |
| Entries before a lost frame | A manifest's frontier or a member's receipt could span the gap | Stands only without those |
| An `invalid` ID commits after a recovery | A surviving trace or signer state can show that the tail's term had ended, but not that it was replaced | Stands for one disk. More sources may decide |
| A leader omits a promotion or a nonce | Followers could pass a nonce on, as they do batches, and then complain | Refuted for nonces |
| False traces, and feigned power losses | It rests on the cost of signing each message. Signing a hash chain now and then would bound the disputed window | A trade-off, not an impossibility |
| A majority's disks fill with a frame in flight | Space that is reserved in advance stores the frame | Stands only if the reserve fails too |
| Overwritten bytes at the end of a log | The signer's mark tells whether a frame there was co-signed | Stands only if the signer directory is lost |
| A client knows only replaced replicas | A stable address in genesis could serve the history, which proves itself | Refuted where such an address exists |
| Callbacks that retry forever in `~Client` | None | Stands, but it concerns the library and not trust, so its row stays |

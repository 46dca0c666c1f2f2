# A leader that delayed batches or omitted snapshots or governance stayed leader

**Found by** the project's own review of the trust model, which listed it as a limit.

**Symptom.** `lemark-adversary` stayed leader while it ordered every batch after 18 s, appended no snapshot marker or attestation, or dropped the freeze of a stolen key.
As the first replica of the configuration it did not even have to lead: the command line stopped at its false `overloaded` or refusal, and believed its word that a suspended member's key was frozen.

**Cause.** Any commit made the ledger count as busy, which gave the leader four times as long, and a leader can append nonces at will. Nothing timed snapshots or proposals.

**Fix.** A leader is still replaced only when a majority complains.

| Omission | Rule | Why a correct leader stays |
|---|---|---|
| Batches | The longer timeout needs evidence of load at the follower itself: a checkpoint that commits slowly, a backlog, late timers, slow input, announced frames that are arriving, or a backlog of its own batches that drains | Followers that complain have none of these and are a majority, so they could commit promptly under another leader. A leader whose pool is the cause resigns after 2.4 s |
| Snapshots | Four are overdue for 32 election timeouts, in which none is certified and the follower has no build pending | A majority that has built them has also signed them. A leader whose builds are behind a majority's hands over after 7 |
| Proposals | The client sends each attempt to every replica. A follower that finds it executable passes repetitions on (`ForwardedProposal`, format version 3), and complains after three copies and 16 election timeouts | The leader has had the proposal, and runs the same checks on the same state |

A reset of ledger time depends on a clock and on history, so at first no follower timed it. But each follower already ran the leader's check, and discarded the result. It passes a reset on if its own check succeeds within 3 election timeouts.
Without that limit, a slow archive would end the term of one leader after another before any had finished the check. A leader that alone has a wrong clock or slow history is replaced, which the reset needs. The leader still checks each copy itself.

The command line believes a freeze without a link from two replicas, and a refusal unless another replica reports that it forwards the proposal.
A follower sends a proposal only when a client submits it, never from a timer, so an abandoned one cannot execute later.

**Options that were not taken.** A floor on throughput cannot separate the cases, since the origins' windows make throughput fall with latency under any leader.
`created_at` in the log would show every follower the delay, but a member could then depose a leader by backdating.

The last two kinds of evidence for batches are needed because no message is slow in a long queue of small ones. Without either, a scenario deposes a correct leader.

**What no follower can decide.**

- A leader can stay just below any timeout: 5.7 s, or about 9 s if it also withholds checkpoints almost until the commit timeout. It can also imitate a full link, by announcing frames and sending them slowly, or by taking each origin's backlog at a steady, low rate. The followers then receive the same bytes at the same times as from a correct
  leader on that link, which must stay. So it keeps 19 s, or the 38 s of [slow links](bug-slow-link-deposes-leaders.md).
- Whether a new voter has caught up is known to the leader alone (`test_omitted_promotion.py`): only heartbeat replies say whether a learner has the whole history. An omitted nonce or a starved minority looks like a broken link to everyone else.
  A demotion is timed, so governors can remove such a leader first.

**Cost.** A correct leader that alone needs over 4.8 s for every origin's oldest batch is replaced, where it had 19 s. Snapshot intervals must agree within a factor of four. The path of a transfer gains one comparison per tick.

**Tests.** `tests/adversary/test_omitting_leader.py`, the attacks in `attacks.toml`, and `tests/scenario/scripts/omission_scenarios.cc`, which also has the correct leaders that must stay. `followers_pass_on_only_a_safe_time_reset` covers the reset.

# A backdated batch turned a wrong agent into `incomplete`

**Found by** a tester (a model). A payload's agents are compared with the BICs under which its payment opened, but a final leaf looked like that of any transfer in a batch of several.
Verifiers [guessed from `created_at`](liquidity-queue.md#readers-that-overlooked-the-wait), so a member got a wrong agent past the gateway by dating a batch before a change of BICs.

**Fix.** A transfer's salt starts with the number of configurations from its opening's through its own, in an Elias gamma code. Execution derives it from the opening's index and the history, so no snapshot changes.
The execution model checks each count.

A verifier must also know that a salt has a count, since every old, random salt decodes as one.

| Signal | Result |
|---|---|
| Rules version 2, as in an earlier attempt | It changes the meaning of leaves that 1.3.0 has stored |
| Format version 5 | No receipt, link or checkpoint shows it |
| A tag in the salt | An old salt has it by chance. 16 bits make that rare, but leave only 47 secret ones |
| The signed condition, which shows the mode | Evidence files and feeds lack it, and a queued transfer need not wait |
| **Rules version 3** | Chosen. Every verifier has it in the configuration, and those of 1.3.0 accept any number |

Leaves are built from frames, which do not state their rules. So frames of version 5 always have the count, and in an earlier frame with rules version 3, a `detail` of 1 in the result asks for it.

**Tests.** `ConfigurationCountTest`, and `test_backdated_batch_excuses_no_wrong_agent`. The simulator runs rules version 3.

**Cost.** A salt has 63 secret bits, and 2 fewer for each doubling of the changes during its wait. An upgraded ledger keeps the old verdicts until its governors activate the rules, and its earlier entries keep them for good.

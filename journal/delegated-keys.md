# Delegated keys and four eyes

## Problem

A bank had one key, which spent without limit and served TLS. Its theft stopped the whole bank, even for incoming payments, until two governors acted.
`docs/execution.md` in commit 0ed619c0 has the rules, and [keys](../docs/keys.md) the guide.

## Decisions

These differ from the first design, each because a simpler rule is as safe.

| First design | Built | Why |
|---|---|---|
| The configuration key has a record, and the last administrator cannot be removed | It always has every right, and stays offline | No lockout rule, and its transfers need no lookup. It could already freeze the member. The price: four eyes do not bind its holder |
| `set_key` replaces a record | A public key gets one grant, ever | Evidence need not show which grant was in force. A new limit needs a new key |
| Evidence has the whole evidence of each `set_key` | It has the receipt, and a certificate that the issuer has signed | The record keeps the certificate, so an ordinary read of a payload needs no further entry |
| Any administrator adds administrators | Only the configuration key does | A thief could otherwise add successors faster than the bank revokes them. Chains have at most two certificates |
| Resuming a frozen member revokes its records | Any change of the configuration key ends all earlier keys, by one index per member | It also covers a rotation without a freeze, and needs no scan |
| An approval signs one request or chain | It signs the Merkle root of a list | A file of any size needs one signature of an HSM, and a token of 240 digits that fits a query parameter. The sender rebuilds the tree from its own copy |
| An approval covers the options and `created_at` | It covers neither, and requires `is_checked` | The gateway chooses `created_at` later, and options are no part of a transfer. A permanent reference makes an approval pay once |
| `resume_payments` also resumes keys | `resume_keys` | A bank checks two lists, and confirming one must not confirm the other. A paused key cannot read either, since a lost revocation had ended its reads |
| Each settlement checks for a compromised key | The scheduler ends those payments through an index by key | With the check alone, a payment behind an unfunded head would stay open for a day. A scan at the revocation could stall the replica thread for 131,072 records |
| 256 active keys | 1,024 per configuration key, revoked ones included | Records are permanent, so only the total bounds memory. A rotation renews an allowance that a thief has used up |

Other choices:

- A missing role gives no entry, so a key that only reads cannot use up references. A limit or a missing approval gives a rejection, which is a record of the attempt.
- A change of keys is alone in its batch. So a batch has one role, rights cannot change inside it, and no batch holds 1,024 checks for weak keys.
- Certificates and approvals are verified with the batch's signature, on pool threads and against the member's credits. In execution, an administrator could have stalled the replica thread.
- The leader drops the batches of unknown keys from an origin's group, by an immutable copy of the keys. Leaving that to execution would have let a bad origin forge members' votes on ledger time.
- `add_key` names the last disaster recovery. If one lost a key's addition and its revocation, the old request could otherwise add the key again, with no pause.
- The gateway changes no keys. Its first token has every scope, so an upgrade would have let that token add a key that outlives it.

## Measurements

`frame_benchmark`'s `batched` case under callgrind, in millions of instructions, one run each. It opens 1,000,000 accounts, and executes 256,000 transfers of configuration keys.

| Stage | Before | After | Change |
|---|---|---|---|
| `parse_batch_list` | 8,831 | 8,898 | +0.8% |
| `verify_batch_signatures` | 2,107 | 2,107 | 0% |
| `execute_frame` | 6,915 | 7,075 | +2.3% |
| Preparation, execution, leaves and commit, with the benchmark's cache eviction | 53,919 | 54,127 | +0.4% |

Those counts are of a draft that also looked for changes of keys after each request. In the final code, `bank` (one transfer per signature) has +1.0% in parsing and +0.1% in signatures.
Three alternating timed runs on a host with a load of 80 varied by 70%, so they show nothing about the total. Between runs with equal compression times, preparation, a tenth of the total, took about 9% longer.
Delegated keys and approvals were not timed.

1,500 generated histories and 400 further seeds of `lemark-sim --keys` passed. Of nine bugs that were planted in execution, the first tests found seven. The other two,
in the check of a key's member and in netting, now have tests of their own. The simulator's key clients run without disaster recoveries, which the generated histories and a test on real replicas have.

## Wrong guesses

- The gateway's health probe only reads. With a separate TLS key, it stayed healthy after the revocation of its signing key, so it now reads that key's state.
- `statement export` records a balance, which a read-only key cannot. It now ends at the last transfer, as for an auditor.
- The first draft shared the queue's pause. A resent payment can pause a member again, which would have stopped all its keys.

## Finds of an independent test

| Problem | Fix | Not chosen |
|---|---|---|
| Evidence had only certificates, on the guess that the receipt of a grant adds no trust. A revoked administrator could sign another certificate for the payer's key, with other limits and no approver, and all three verifiers accepted it | Each `key` line has the receipt of its `add_key`. A key has one grant, so that is the one in force | A digest of the grant in the leaf needs no history, but no leaf has room for it |
| Only a revoked key's `Submit` and `Read` streams were ended. Silent `Follow` streams, unread responses and partial requests kept its member's limits exhausted, and before the revocation they could block that too | The server closes the key's connections. Delegated keys share a second set of limits, apart from the configuration key's, so a member can use two shares | Limits per key would multiply a member's memory by 1,024 |
| A record named its configuration key, so a rotation back to that key revived it | The member's record has the index of its last rotation | |

## Open

- The payments of a key whose `add_key` lies in a lost range have receipts, but no evidence.
- Evidence shows the creditor the signer's limits.
- No call reports how much of a daily limit is used.
- A jump or a reset of ledger time starts a new day for the daily limits.
- Approvers have no limits of their own, and an administrator without `needs_change_approval` can add both a payer and an approver.

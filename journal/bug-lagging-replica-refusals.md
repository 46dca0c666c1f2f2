# A replica that was behind gave final refusals

**Found by** independent testers (models) of recorded runs and of the clients.

**How it showed.** A follower that was catching up answered `PERMISSION_DENIED` to a member's new key, and `NOT_FOUND` for the feed of a new member. Two such replicas ended a resumed member's payment in Python.

**Cause.** Each check used the replica's own configuration. Only the first of three checks of a key compared it with the client's `lemark-configuration`, and a raw client need not send that.

**Fix.** A refusal that depends on the configuration is sent only if it still holds after a read barrier, and is `UNAVAILABLE` otherwise.

| Refusal | Check |
|---|---|
| An unknown key, in every method of a party | `DenialCheck`. The call keeps none of its input, and an RPC thread starts at most 100 barriers a second for all denials |
| A suspended member or a replaced key in `Submit`, at admission, in the queue or in execution | The same |
| `Watch` of an unknown member, and a leadership transfer to an unknown voter | A barrier of their own |
| Another member's unused reference with `allow_stale_absence` | The flag is ignored, since the caller gets that absence as a denial |
| An unknown account, currency, index or cursor | These already followed the barrier |

The replica's own key is refused at once, because the probe of its client port needs an answer without a majority. The Python library also confirms a denial inside a `SubmitResponse` with a majority, for replicas of earlier releases.

A lead was true as well: an error such as `NOT_FOUND` skipped the [second check of the key](bug-revoked-key-reads.md), so a replaced key could learn whether an account existed later. Errors get that check too.

**Cost.** A denial takes one round trip between replicas, and up to 10 ms more. Without a majority, a wrong key gets `UNAVAILABLE` after the read timeout, with the denial in its message.

**Tests.** tests/integration/test_lagging_replica_refusals.py.

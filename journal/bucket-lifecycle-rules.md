# A bucket's lifecycle rules are read

**Problem.** Release 1.2.0 relied on the `x-amz-expiration` header. SeaweedFS applies expiration rules and never sends it, so replicas evicted history to objects that later vanished. Our mock had sent the header, because we wrote it from Amazon's documentation.

| Option | Result |
|---|---|
| Evaluate each rule's tags and sizes | Not built. It needs a request per object, tags can change later, and a server may ignore a condition |
| Refuse any bucket with an expiration rule | It would refuse a shared bucket that expires only `logs/` |
| Only a prefix excludes an object | Chosen |

Rules that cannot be read count as an outage, so the upgrade needs one more permission. Writes read the rules anew, because a server may fix an object's expiry when it is written. Checks of copies share rules that are at most a second old, which avoids doubling the requests.
A rule that is added after an eviction cannot be prevented. The next upload or scrub reports it, and a rule's shortest period is a day.

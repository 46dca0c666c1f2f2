# A bucket's lifecycle rules are read

**Problem.** Release 1.2.0 relied on the `x-amz-expiration` header. SeaweedFS applies expiration rules and never sends it, so replicas evicted history to objects that later vanished. Our mock had sent the header, because we wrote it from Amazon's documentation.

| Option | Result |
|---|---|
| Evaluate each rule's tags and sizes | Not built. It needs a request per object, tags can change later, and a server may ignore a condition |
| Refuse any bucket with an expiration rule | It would refuse a shared bucket that expires only `logs/` |
| Only a prefix excludes an object | Chosen |

Rules that cannot be read count as an outage, so the upgrade needs one more permission. Writes read the rules anew, because a server may fix an object's expiry when it is written. Checks of copies share rules that are at most a second old, which avoids doubling the requests.
A rule that is added after an eviction cannot be prevented. The next upload or scrub reports it, and a rule's shortest period is a day.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Configuration

With fewer than two archives, nothing is ever deleted. Give all replicas the same archives: objects are named by their
digest, so the replicas share one copy. An S3 key needs `GetObject`, `PutObject`, `ListBucket` and `GetLifecycleConfiguration`; a replica never deletes an
object. Archives are not encrypted, and hold every payload. Only you can make sure that two archives fail independently.

The replica reads `credentials_file` again every second, so replace the file to renew temporary credentials. Without that key, it takes
`AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` and `AWS_SESSION_TOKEN` from its environment. A bucket may have Object Lock.
A new bucket needs [`adopt-archive`](../docs/history.md#identity-of-an-archive) once.
A bucket counts as an outage while its lifecycle rules cannot be read, or while one may expire an object of the archive or move it offline.
A transition may lead only to `STANDARD`, `STANDARD_IA`, `ONEZONE_IA`, `GLACIER_IR`, `REDUCED_REDUNDANCY`, `NEARLINE` or `COLDLINE`. Only a rule's prefix excludes an object, and never its tags or sizes.
The replica reads the rules before each write, and within a second of each check of a copy. It cannot see an expiry that is configured outside the S3 interface, such as a volume's time to live.
A request that is throttled, or fails with a server error, a failed name lookup or a broken connection, is sent up to six times. A marker whose write may have been applied is written under a new name instead.

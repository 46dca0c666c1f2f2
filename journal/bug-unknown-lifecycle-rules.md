# Unknown lifecycle rules counted as harmless, and a bucket without rules as an outage

**Found by** a tester (a model), with a mock of Google's documented XML API, and with Garage 2.2.0.

- Replicas evicted history to buckets with the rule `Action/Delete`. The parser listed Amazon's dangerous actions, and took everything else for harmless.
- Garage answers `GET ?lifecycle` with status 404 and no body, and `rclone serve s3` with a listing. Both counted as an outage for good.

**Fix.** The parser lists the harmless elements, in both syntaxes, and anything else may delete. A prefix counts only in the positions where it selects keys: the old search would have taken one below `Not`.
The header `x-goog-expiration` counts like Amazon's. Status 404 or 204 without a body, and a listing, mean that there are no rules. A missing bucket still fails every read and write of an object.

**Cost.** A harmless rule with an unknown element now stops the uploads to its bucket, with a message that names it. Google's real service was not tested.

**Tests.** `LifecycleRulesTest`, and `test_s3_lifecycle.py` with `google`, `garage` and `rclone`.

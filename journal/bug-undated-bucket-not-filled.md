# An upgrade did not fill a bucket whose server sends no `Last-Modified`

**Found by** an independent tester (a model) of the storage fixes.

**Cause.** The first start after the upgrade requests a refill when it records a marker's identity. Without that header the identity was empty, like the record of the earlier releases, so nothing was recorded.

**Fix.** Such a marker's identity is `undated`.

**Cost.** If the server starts to send the header, the bucket needs `lemarkd adopt-archive`.

**Test.** `test_upgrade_fills_a_bucket_whose_server_sends_no_last_modified`.

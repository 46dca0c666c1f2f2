# One archive's fault stopped starts and feeds, or outlasted its repair

**Found by** an independent tester (a model) of the archives.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A replica could not start while a directory archive hung or returned errors | The main thread resolved the path while it read the config | Each step of the resolution has a timeout, and a failure leaves the rest unresolved | `test_replica_starts_although_the_path_of_an_archive_fails` |
| With one archive hung and the other slow, feeds stopped | Each read waited for the hung one first | The archive that answered last comes first among slow ones too, and stalled ones last | `ArchiveReaderTest.WaitsForTheArchiveThatAnsweredLastBeforeAHungOne` |
| An S3 archive was ignored for up to an eighth of its outage | Probes were spaced to limit blocked threads, but an S3 call ends by itself | They are spaced only while a call is blocked | `StalledArchiveTest.ProbeIntervalIsLimitedWhileNoCallIsBlocked` |
| Credentials behind a replaced symbolic link were not reloaded | The link was resolved at the start | It is resolved at each read | `test_credentials_follow_a_replaced_symbolic_link` |

**Cost.** A start takes about 2 s longer for each hung archive.

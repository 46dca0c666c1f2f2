# Overlapping faults, and a power loss of real processes

The [fault suite](fault-suite.md) accepted any number of unanswered requests, audited one directory, ran one fault at a time with `peer_timeout_ms = 5000`, held a clock step for 3 s, and cut only traces in a power loss.
Its tests keep their faults, timing and seeds, and have gained the first two checks. `test_overlapping_faults.py` closes the other gaps, and checks a stream's order and `is_replay`.

## Power loss

| Option | Why, or why not |
|---|---|
| A loop device per replica, and the file system's shutdown call | Not tried. It would also drop directory changes, but needs root and seven mounts per test |
| A preloaded library that keeps the bytes under each write until the sync | Chosen. A write is unsynced for about a millisecond, so the library also blocks all syncs for 300 ms before the kill |

The library first treated the trace's anchor as never synced, because that file is written with `pwrite` and synced with `msync`. It leaves the anchor to `drop_unsynced_trace`.

## Results

The new tests found [a fault of the fake clock](bug-fake-clock-stops-timers.md), and [a failed start](bug-damage-in-two-log-files.md).
A build that skips the log's sync, and one that skips the signer's, each failed the first `quorum_power_loss`.

On a host with a load of 40 to 180, the four new tests passed 27 of 28 runs. The failure was a race in the helper that lists a replica's descriptors, which is fixed.
The ten earlier tests passed 60 of 60 with their two new checks.

## ThreadSanitizer

`ignore_interceptors_accesses=1` hid every race in `memcpy` and `free`. It is replaced by suppressions.

| Suppression | Result |
|---|---|
| None for libraries | Reports inside libcrypto |
| `called_from_lib` for spdlog | False reports, because it also hides the library's locks. Not used, and not needed |
| `called_from_lib` for OpenSSL and nghttp2 | One report is left: copies of an exception share their message, whose count of references is in the uninstrumented libstdc++. It has its own suppression |

With those, the C++ tests and the 28 tests of real processes of c1470e7 report no race. Nor do those 28 and `client_test` at 6d23b66.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Testing

ThreadSanitizer skips only the calls of OpenSSL and nghttp2, which are not instrumented, and the release of an exception's message: see `tests/support/thread_sanitizer_suppressions.txt`.

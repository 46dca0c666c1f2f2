# A client took its own upload for a replica's silence

**Found by** independent testers (models) of networks and of the [first fix in Python](bug-python-slow-link.md).

**How it showed.** At 3 Mbit/s, `lemark submit` of 2 MB sent 11 MB and settled nothing. Neither did a Python list of 1 MB at 1 Mbit/s.

**Cause.** Answers, status polls and pings wait behind the upload. The client saw only their absence, and sent the batch to the next replica, while the abandoned bytes still occupied the link.

**Fix.** Each client gets evidence that its bytes are arriving, and only that evidence delays a failover.

- While a message takes over 20 ms to arrive, the replica sends a `WINDOW_UPDATE` of 1 byte every 20 ms. It needs no reply, and keeps any gRPC client's keepalive from expiring.
- The C++ client runs no timeout of its origin while these arrive, for at most the batch's size at 128 kbit/s.
- Python cannot see that frame. During an upload of 16 KiB or more, it polls on a second connection too. If only that one answers, the first is busy, and the attempt's timeout does not run.

Smaller batches after a failure were rejected, because the first upload would still fill the socket buffers. Pings from the replica were rejected, because their replies queue behind the upload.

**Cost.** A replica that fails during a slow upload is left up to 1 s later in C++, and 0.3 s later in Python. In Python, the first poll on the second connection has three times the timeout,
and a first connection that is half-open during a large upload is left only by its keepalive, after 7 s. Replicas of earlier releases send no reports.

**Tests.** tests/integration/test_slow_member_links.py.
Their proxy used to carry nothing from the replica while the client had bytes to send, which no network does, so these tests make it serve both directions. They also have the default timeout of 30 s instead of 14 and 15 s, and still fail without the fix.

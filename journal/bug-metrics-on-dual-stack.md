# A gateway on `::` refused `/metrics` to 127.0.0.1

**Found by** a tester (a model). The socket reports the peer as `::ffff:127.0.0.1`, for which Asio's `is_loopback` is false.
The session now converts a mapped address once, when it accepts the connection. It costs nothing.

**Test.** `test_gateway.py` listens on the mapped loopback address, so it opens no port to other hosts.

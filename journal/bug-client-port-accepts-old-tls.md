# The client port accepted TLS 1.2

**Found by** an independent tester (a model) of the clients. The trust model says TLS 1.3, and in TLS 1.2 a member's certificate is sent unencrypted.

**Fix.** The client port and the C++ client require TLS 1.3, as the peer port does. The gateway's HTTPS port, for a bank's own systems, still accepts 1.2.

**Cost.** A gRPC library without TLS 1.3 cannot connect. The clients of both releases have it.

**Test.** `test_client_port_requires_tls_1_3`, which fails without the fix.

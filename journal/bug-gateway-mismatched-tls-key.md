# The gateway started with a TLS key that was not its certificate's

**Found by** an independent tester (a model) of the connectors, with an EC certificate and an RSA key. Every handshake then failed.

**Cause.** OpenSSL keeps one pair per algorithm, and compares a key only with the certificate of its own.

**Fix.** The gateway checks the pair, and exits with an error.

**Test.** `test_tls_key_of_another_algorithm_is_refused_at_the_start`, which times out without the fix.

# A connection outlived its session certificate

**Found by** a tester (a model), who read a new balance 65 s after the certificate had expired.

**Cause.** Only the handshake checked the expiry.

**Fix.** The server closes the connection at the expiry, open calls included. The deadline is on the steady clock, so a later step of the replica's clock neither ends nor extends a session.

**Test.** `CredentialsTest.OpenCallEndsWhenItsSessionCertificateExpires`.

**Cost.** A C++ client with an external key reconnects to each replica every 45 to 60 minutes, and repeats its open requests. Python already changed its channels at each renewal.

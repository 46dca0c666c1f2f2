# TLS identity without a CA

## Problem

Sites do not trust each other, so no one may hold a CA key. Governance adds and rotates keys at run time. The
configuration holds only a 32-byte Ed25519 key per party. It must work with gRPC 1.51 in C++ and Python, and with grpcurl.

## Options

| Option | Result |
|---|---|
| Store each party's certificate in the configuration | Not built. It puts X.509 into signed formats, and renewal becomes a governance action |
| A custom verifier on the client | Not built. It is experimental in gRPC 1.51's C++ API, and grpcurl has none |
| The client builds a trust anchor from the server's public key | Chosen. Path validation never checks an anchor's signature, so any key can sign it. Tested with OpenSSL (C++, Python) and Go |

The server accepts any client certificate, and looks its key up for each call and each batch. A rotated key is therefore
refused on open streams too. The price is that an unknown client completes a handshake.

## What failed

- The first server passed no root certificate. gRPC's reloadable credentials abort without one.
- With a root, the server lists its name as the acceptable issuer, and Go sends only certificates that match. So every
  party's certificate has the same name, "Lemark party".
- A 5 s connection timeout collapsed under 2,000 simultaneous clients on a loaded host: 17,909 of 60,000 transfers timed
  out, because handshakes expired in the queue and were repeated. A handshake cost about 3 ms on the server and 8 ms on
  the client. The timeout is now 20 s, and clients cache the certificates that they build.
- On separate machines without a DNS server, `lemark balance` took 4,643 ms, and 86 ms with getaddrinfo. gRPC's c-ares
  resolver waited for DNS although /etc/hosts had the name. No test on loopback addresses could show this.

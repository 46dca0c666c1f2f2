# Keys that the process cannot read

## Problem

A bank's key was a plain file, and also its TLS key. On a PKCS#11 token, a key cannot be exported, a signature takes
milliseconds, and the token can disappear. The client signed on its event loop, and gave its key to OpenSSL and to
grpcio as PEM.

## The interface

`SigningKey` can hold an `ExternalSigner`. A separate type was not built: `load_signing_key` must keep its return type for
programs of 1.2.0, which now accept a URI after recompiling. The price is that `get_seed` can throw, so replicas, which derive
secrets from the seed, load their keys with `load_unencrypted_key`. Every external signature is verified, since a
replica would refuse a wrong one as `bad_signature`, which names no cause.

Both languages use p11-kit, so one URI means the same in both. Python calls it through ctypes, which releases the GIL.
PyKCS11 was not tried: it has no URI parser.

## TLS

| Option | Result |
|---|---|
| The token signs each handshake | Not built. It needs an OpenSSL provider, and grpcio accepts only PEM. Each reconnection in a failover would wait for the token, and reads would need it |
| A second key in the configuration, for TLS only | Not built. It changes a signed format, and needs governors |
| The token's key issues a certificate for a key in memory | Chosen. One signature per 15 minutes, and any gRPC client can use it |

The cost in trust: the memory of a client now holds a key that reads as the party for up to an hour, and on a connection
that it has opened by then, for longer. It cannot pay or govern, because batches and proposals have their own signatures. An
operator's calls have none, so its session key has its whole authority. The limit of 24 hours only prevents mistakes:
whoever can use the token can issue certificates for any later day. A rotation or freeze ends them all, because the
server treats the connection as that of the issuer's key.

A replica's key also issues P-256 certificates, for its server, and a proxy may hold that key. A rule of "any
certificate that the key has signed" would have made it a client identity of the replica. So a session certificate has its own names.
Its key is P-256, which peers and replicas of 1.2.0 already refuse.

An expired certificate fails the handshake. As an unknown key it would get `permission_denied`, which clients treat as final.

## Signing off the event loop

One thread per client signs one batch at a time, and no new batch is cut meanwhile, so the batch size follows the token's
latency without a setting. A failed signature fails its batch at once: waiting for the timeout would hide the cause for 30 s.

`integrations.py gateway --token-delay-ms N`: 7 replicas, 1,024 connections, one payment of 1 KB per request, 6 s per run, alternating.
Other work kept the host's 32 cores busy, so only figures of one row compare. No payment failed.

| Payments/s | Load average | Key file | 5 ms per signature | 50 ms |
|---|---|---|---|---|
| Batches end at 256 KiB | 40 to 48 | 30,800, 30,233, 51,088 | 28,305, 34,026, 39,991 | 5,087 |
| At 1.5 MiB for an external key | 136 to 148 | 16,432, 22,091, 17,140 | 19,067, 18,375, 16,053 | 7,307 |

The wrong guess was that a batch holds up to 1,024 payments. The run at 50 ms showed 254 per signature, which is the queue's
limit of 256 KiB. With payloads of 8 KB, that would have allowed 6,400 a second at 5 ms. Now the 1,024 connections limit that run.

## Removal

After any error, the signer closes its session, finalises the module, and starts again from the slot list. Tests remove
SoftHSM's token directory. No hardware token was tested. Under LeakSanitizer, each signature with SoftHSM 2.6.1 leaks one ASN.1 string of 37 bytes.
A refused PIN is never repeated: the gateway's health probe signs once a
second, and would lock a token with a new PIN within seconds.

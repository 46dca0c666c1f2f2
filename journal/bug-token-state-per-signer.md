# Each signer treated a token's login and module as its own

**Found by** testers (models), on SoftHSM and behind a mock that locks after three wrong PINs. No hardware was tried.

| Symptom | Cause | Fix |
|---|---|---|
| Under systemd, a gateway with an old PIN locked the token in seconds | Every failure had exit status 1, and the unit restarts without limit | Status 77, and `RestartPreventExitStatus` |
| Three clients of one process locked it | Each signer stored its own refusal | One table per process, by token and PIN. Logins to a token are serial |
| With two clients, payments failed after the token had returned | p11-kit counts initialisations, so the idle client kept the stale module alive | A signer that cannot open its session closes the others of that module, and tries again |
| A key with `CKA_ALWAYS_AUTHENTICATE` could not sign | No `CKU_CONTEXT_SPECIFIC` login | That login, and a test signature in `keygen` |
| A token with a 2 KB message limit paid, but signed no proposal | A proposal's signature covers the whole configuration | `keygen` tests 64 KiB for members and governors |
| The status page lost the validator while the token was away | Each poll issued a certificate | It keeps and renews one |

**Cost.** While one token is away, each attempt to find it makes the process's signers on other tokens of that module log in again. `keygen` refuses small tokens even for a small ledger.

**Still open.** A key that is already on such a token signs no long proposal: signing a digest needs a new format in every verifier. A client whose clock is over an hour behind gets no session.
`tests/known_issues/test_tokens.py` has both.

**Tests.** `tests/integration/test_token_failures.py` and `tests/unit/crypto/pkcs11_key_test.cc`.

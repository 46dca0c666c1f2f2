# A token without the scope `submit` stopped all payments of a gateway

**Found by** a tester (a model).

**How it showed.** Sixteen unfinished chunked uploads with a `read` or `metrics` token made every payment get 429.

**Cause.** Any token reserved 16 MiB of the shared budget for a body, and the scope was checked after the body.

**Fix.** The gateway reads no body of such a token: it answers after the header, and closes the connection. Refusing only `POST` would have left `GET` with a body.
An eighth of the connections is reserved for tokens with `submit`, since idle connections had the same effect.

**Cost.** Readers can open 3,584 connections instead of 4,096.

**Tests.** `test_unfinished_uploads_of_other_scopes_stop_no_payment`.

# A running gateway failed after the loss of its state directory

**Found by** an independent tester (a model) of the clients.

**How it showed.** After the directory was removed or emptied, about a third of concurrent JSON payments got status 500 until a restart, while `/healthz` stayed 200. Nothing was paid twice.

**Cause.** When the pooled connections were busy, `SentMessages` opened another by path. That failed, or created a database without the schema, and a lookup falls back to memory only for a damaged database.

**Fix.** A removed file counts as a damaged database, and no connection creates it again.

**Cost.** One `access` call per new connection.

**Test.** `tests/unit/payments/sent_messages_test.cc` fails without the fix.

# A running gateway failed after the loss of its state directory

**Found by** an independent tester (a model) of the clients.

**How it showed.** After the directory was removed or emptied, about a third of concurrent JSON payments got status 500 until a restart, while `/healthz` stayed 200. Nothing was paid twice.

**Cause.** When the pooled connections were busy, `SentMessages` opened another by path. That failed, or created a database without the schema, and a lookup falls back to memory only for a damaged database.

**Fix.** A file that is gone or has another inode counts as a damaged database.
The first attempt checked only that the file exists, and a second tester (a model) still got 500 while another process was creating it again.

**Cost.** Two `stat` calls per new connection.

**Test.** `tests/unit/payments/sent_messages_test.cc` fails without the fix.

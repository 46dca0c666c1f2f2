# Deadlines of the C++ client's retries

Promise K28 says that a call ends within one `timeout`. Two queues expired only their front, which assumes that deadlines rise. A retry enters behind later calls, and so took up to twice its timeout.

| Symptom | Fix |
|---|---|
| In an outage, 432 of 4,500 reads took up to 5.7 s, with a timeout of 3 s | `ReadBatcher` orders its queues by deadline. A retry thus also precedes newer reads |
| A transfer with a used reference took up to 4.4 s, with the same timeout | A repetition that is sent after all, a hold, and the request for an AM05 entry have a timer of their own: `create_deadline_callback` |

The `TransferQueue` cannot be ordered by deadline, since it holds the order of execution. Removing a batch from its middle was not built: a repeated call can extend that batch, which must then keep its position.

## A replay of the call's own AM05 entry

`TransferMerger` sent each repetition again after an AM05 receipt. If the first call had timed out, no call got the entry as new, against promise K5. The first repetition now takes the place of that call.

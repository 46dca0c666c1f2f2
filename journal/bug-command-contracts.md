# A command's status or answer disagreed with what it had done

**Found by** independent testers (models) of the clients, the connectors, the operator's tools and a bank's use.

| How it showed | Cause | Fix |
|---|---|---|
| With standard output on a full disk, a command wrote nothing and exited with 0 | Nothing flushed or checked the stream | The four programs do so when `main` ends. Python's interpreter already does |
| `receipt extract` denied the receipt of an upper-case UUID | It compared the bytes | It compares normalised references |
| `governance submit` and `freeze` failed after their change had executed | The write of `history.txt` came last, and its error was the command's | The command reports the change, and warns about the file. A check beforehand was rejected, since nothing may keep a freeze from taking effect |
| A `submit` that ran across a disaster recovery reported all its own payments as replays | Its second pass read the first one's journal as that of an earlier run | Each pass remembers, as runs of transaction IDs, which answers were no replays |

**Cost.** 70 bytes of memory per run of consecutive entries in `submit`.

**Tests.** tests/integration/test_command_contracts.py, and `test_run_that_waits_through_a_recovery_sends_the_revoked_transfers_again`.

# Leads on outages and limits

Independent testers (models) of the protocol, of storage, of stress and of the environment listed these, and the journal admitted some. "By reading" means that no process showed the outcome.

| Lead | Outcome |
|---|---|
| One party's waiting reads or old receipts displace the others' | Fixed: [one-party-displaces-reads](bug-one-party-displaces-reads.md) |
| A learner fetches snapshot after snapshot at 30% packet loss | Fixed: [snapshot-on-slow-link](bug-snapshot-on-slow-link.md) |
| `cluster replace` draws a port that is taken | Fixed: [replacement-takes-assigned-port](bug-replacement-takes-assigned-port.md) |
| A replica without frames assumes format version 1 | Fixed: [snapshot-without-version](bug-snapshot-without-version.md) |
| `lost+found` in `history/filter` stops each start; SIGTERM fails without the volatile file; no election with syncs of 2.5 s | By reading, fixed: the filter skips such names, the file may be absent, and the election's timeout grows to 32 times |
| A hung archive leaks 80 threads a week | By reading, no leak that matters: the interval between probes grows by an eighth each time, so a year adds about 35 more |
| A start waits for the name server | True, and unchanged. A stored address could be another host's by then, and numeric addresses need no server |
| A resumed audit's memory grows | Not isolated. It grew by 24 MB over three steps, like a whole audit's, and a later tester audited 35 million entries without trouble |
| The C++ client selects an origin that is backfilling | True by reading, and unchanged. It costs time only |
| A longer duplicate window activates over a minute after its governance entry | True by reading, not reproduced. `WindowHistory` then underestimates the horizon, so a later use of the same reference could turn an `expired` status into that use's `committed` |
| A `--rotate-key` back to a key whose freeze a recovery has lost is accepted | True by reading, and unchanged. It takes the governors' signatures |
| A backup whose gap only an archive fills is `VALID` with a warning, and a replica discards its later log files | Seen by a tester, and unchanged. The replica fetches them from its peers |
| Two histories that each removed another governor leave a lower threshold in a recovery's proposal | True by reading. The alternative revives a removed key, and the governors see the change before they sign |

# Leads on outages and limits

Independent testers (models) of the protocol, of storage, of stress and of the environment listed these, and the journal admitted some. "By reading" means that no process showed the outcome.

| Lead | Outcome |
|---|---|
| One party's waiting reads or old receipts displace the others' | Fixed: [one-party-displaces-reads](bug-one-party-displaces-reads.md) |
| A learner fetches snapshot after snapshot at 30% packet loss | Fixed: [snapshot-on-slow-link](bug-snapshot-on-slow-link.md) |
| `cluster replace` draws a port that is taken | Fixed: [replacement-takes-assigned-port](bug-replacement-takes-assigned-port.md) |
| A replica without frames assumes format version 1 | Fixed: [snapshot-without-version](bug-snapshot-without-version.md) |
| `lost+found` in `history/filter` stops each start; SIGTERM fails without the volatile file; no election with syncs of 2.5 s | By reading, fixed: the filter skips such names, the file may be absent, and the election's timeout grows to 32 times |
| A hung archive leaks 80 threads a week | No bug, by reading. A blocked call cannot be cancelled, and only a new one shows that the archive is back. The interval between probes grows by an eighth each time, so a year adds about 35 threads and ten years 20 more. They end when the calls return |
| A start waits for the name server | True, documented, and no bug: the configuration names the replica's own address too, and a stored one could be another host's by then. Running replicas keep their addresses, and numeric ones need no server |
| A resumed audit's memory grows | Refuted for a fixed set of accounts. Over eight steps of 300,000 transfers with 100 accounts, its peak was 230, 354, 346, 303, 377, 331, 260 and 299 MB, on a loaded host. The earlier 24 MB are within that spread |
| The C++ client selects an origin that is backfilling | True by reading, and unchanged. It costs time only |
| A longer duplicate window activates over a minute after its governance entry | Reproduced and [fixed](bug-late-window-activation.md) |
| A `--rotate-key` back to a key whose freeze a recovery has lost is accepted | True by reading, and no bug. The proposal of the recovery removes that key, and governors who sign its return could as well install any key of a thief |
| Pool threads wait for a catalog page in a hung archive | Fixed: [reference-check-reads-archive](bug-reference-check-reads-archive.md) |
| Uploads still lag during the refill of an upgrade | Refuted: the backlog [ends with the scan](bug-refill-starves-uploads.md) |
| The history skips commits on an idle ledger; `check-stop` ignores links; `governance submit` fails on an unwritable history file | Fixed: [skipped-history-on-idle-ledger](bug-skipped-history-on-idle-ledger.md), [check-stop-ignores-links](bug-check-stop-ignores-links.md), [command-contracts](bug-command-contracts.md) |
| A second reset of ledger time on one base reports success without effect | By reading, fixed: `is_applied` compares the proposal with the link |
| A key cannot be rotated on the same ports | True, and no bug. The proposal is refused for its duplicate address, and the documented procedure uses a new host |
| A small Btrfs volume stayed "nearly full" after its 14th full disk | Not reproduced. Refusing writes loses nothing |
| Two histories that each removed another governor leave a lower threshold in a recovery's proposal | True by reading. The alternative revives a removed key, and the governors see the change before they sign |
| An idle ledger or a leader's pause during a backward clock step adds lag | By reading, fixed with [clock-steps](bug-clock-steps.md): the elapsed time counts pauses and is rebased only upward. A restart with slow clocks is a known issue |
| After a followed forward step, one member's fast clock keeps ledger time ahead | True by reading, and not run. Ledger time then keeps the lead that it has, which is that of a confirmed step or at most 5 s. It can delay payments, and changes no answer |
| A follower times a proposal after its client has given up | Reproduced and fixed: [waiting-demotion](bug-waiting-demotion.md) |
| A read waits up to half an election timeout for a further voter, which can exceed `read_timeout_ms` | True by reading, and unchanged. It takes an election timeout of over twice the read timeout, 4 s by default, and a shorter wait would let one false reply make a read stale sooner |
| A proposal of 8 MiB exceeds a frame | Refuted by reading. A configuration has at most 4,096 records and 4,096 debit caps, and a repeated or unknown signer is refused before the append |
| Snapshot builds that differ by over 4.8 s depose a correct leader that drops a stale batch | Not reproduced, and unchanged |
| Three connected voters that cannot reach the leader serve no client | True, and unchanged. The leader keeps its majority, the three are unhealthy, and clients change their origin |
| After a reboot of all three voters, one blocked link stalls them if the log of the third is the shortest | Not reproduced. By reading, an election then needs all three votes, which only the third could collect. `confirm-state` or the link's repair ends it |
| History queries time out while the processors are saturated | Seen by a tester, and unchanged. Those threads yield to the write path, and the error is retryable |
| A correct origin is throttled for its members' stale batches | Not seen. By reading, an origin limits its members' waste to a quarter of the leader's allowance, except for batches that a snapshot has made stale |
| A backfilling leader delays old retries | True, and unchanged. Only its own clients wait, as [history.md](../docs/history.md) says |
| 24,727 transfers had no answer after 60 s of overlapping faults at 50,000/s | Open. A tester got every receipt for `batched` at that rate. Its run of `bank` missed 45,571, with a saturated load generator, and none has run without that limit |

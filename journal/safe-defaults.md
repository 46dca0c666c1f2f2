# Safe defaults of the scripts and the command line

## Problem

Each command was run with ordinary mistakes, and the scripts in a new Debian 12 root. Some mistakes
destroyed a file or moved money.

| Found | Options | Chosen |
|---|---|---|
| `--receipt keys/bank03.pem` replaced the private key, as did every `--output` | Refuse any existing file; add `--force`; look at the file | Look at its first bytes. A retry must be able to write its receipt again, so existing files cannot all be refused |
| `receipt verify` ignored `history.txt` beside genesis, unlike every other command, so it could not know what a recovery had revoked | Require `--history`; read the file by default | The default. The file verifies against genesis, so reading it needs no trust |
| `transfer` without `--reference` showed the generated one only after a timeout. After Ctrl-C, a second run paid again | Require a reference; print it first | Print it to standard error |
| An empty option value counted as an absent option: `cluster stop --replica "$UNSET"` stopped every replica, and `receipt verify --payload-file ""` passed | `std::optional` in each command; one check on every option | One check, added in `main`, which also covers later commands |
| `--amount 1.250` paid 1.25 EUR, though a CSV file with that amount is refused | Refuse in `parse_amount`; refuse in options only | Options only. XML and JSON come from programs, which pad with zeros |
| An AM05 rejection replaced the original's receipt file, and `incident collect` copied a key from a mistyped directory | | A `.duplicate` suffix, and a refusal |
| `bench --config` spent a real member's funds | Refuse remote addresses; require a flag | The flag. Test ledgers on separate machines have remote addresses too. It first covered only `--config`; now the origin decides, since a directory can hold real keys too |
| A gateway token that every user can read | Warn; refuse | Refuse. Key files are not checked, since Lemark creates them with mode 0600 and users write only tokens by hand |
| `--interval nan` passed CLI11's range check, and `status-page` then ignored SIGTERM | | One helper for bounded options |
| Debian's prometheus started a server, though the tests need only promtool | conda-forge; `policy-rc.d`; unpack the package | Unpack it under `build/`, so the test runs without micromamba |
| One member could open accounts until every replica ran out of memory | A limit for the whole ledger, which one member could use up; a governed setting; a constant per member | The constant 2^20, rejected with AG03, since the ISO codes for limits are about amounts. The counts follow from the account names, so no stored format changes. Another value needs a new `rules_version` |

## The default test command on 2 cores

CPU time in the new root, on a loaded host whose cores share caches and execution units:

| Part | Time |
|---|---|
| Build of `lemark` and `lemarkd` | 29 CPU minutes, 60% of it in `src/tools` |
| The rest of the release build | 16 CPU minutes |
| CTest | 20 CPU minutes, 17 of them model checking; at most 1 GB |
| pytest, each file pinned to 2 cores | About 14 minutes of wall time, with no failure |

The other four stages build the tree three more times and run clang-tidy on it, so the default became `release`, and CI runs `all`.

Compiling the commands at `-O1` was the first guess. One of them took 10.7 s at `-O2`, 10.1 s at `-O1` and 5.6 s to parse alone, so the
headers are the cost. Precompiled headers and unity builds were not tried: both change the compile commands that clang-tidy reads.

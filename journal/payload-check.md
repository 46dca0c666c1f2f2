# The reader compares a payload with its transfer

**Problem.** A transfer of 0.01 could carry a pacs.008 for 1,000,000. The creditor's gateway served it, and `receipt verify --payload-file` succeeded, since the digest was right.

| Option | Result |
|---|---|
| Replicas parse and refuse it | Not built. XML parsing would become part of consensus, on seven replicas per payment, and stored payloads would stay unchecked |
| Only the sender checks | A sender can skip it. The tools do check, to catch mistakes |
| Reuse the file reader | It depends on the sender's options (`--bic`, `--ignore-element`) and on the date, and Python and the browser lack it |
| One small rule, in each verifier | Chosen. `docs/formats.md` defines it, and one test gives 26 payloads to C++, Python and the browser |

Whether a payload is a payment message is decided from its bytes, and not by the parser. Otherwise a sender could make ours fail, and so get `unchecked`, for a message that a bank's more lenient parser reads.

Only the agent nearest to the ledger is compared, since a member may act for any bank. The configuration is that of the receipt's certificate, which we assumed to be close to the entry's. A tester (a model) showed that it is not: once a BIC has passed to another member, newly exported evidence of a correct payment fails. Each verifier now finds the configuration at the entry's index from the links, since no transfer executes while a change is pending. An evidence file with shortcuts also has the next configuration, which proves when that one ended. The same tester found that libxml2 stops at a zero byte, so a second message after one was a `match`. That is fixed.

`get_signed_transfer` in C++ stays raw, because the search for originals reads any payload with it. Python's `get_payload` is what a bank books from, so it raises.

## Evidence without the entry's configuration

A file of 1.2.0 has only the certificate's configuration, and any exporter can omit the others. The verifiers then used the certificate's BICs, which accused a correct payment, and could confirm a wrong one.
Such a file is the same whether the BIC passed on before or after the transfer, so neither `match` nor `mismatch` follows from it.

| Option | Result |
|---|---|
| Refuse the file if the certificate's BICs contradict it | Authentic evidence of 1.2.0 fails, and a `match` still rests on the wrong BICs |
| Report `unchecked` | A wrong amount would pass, although it needs no BIC |
| **Compare all but the agents' identifiers, and report `incomplete`** | Chosen. The command line and the page say what was not compared, and Python's `is_payload_match` is false |

An exporter can turn a wrong agent into `incomplete`, but never into `match`, and the history file gives the full verdict. An export now has the entry's configuration and the next whenever the certificate's is a later one,
since a verifier cannot know that omitted BICs were equal.

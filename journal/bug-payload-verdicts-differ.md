# Three verifiers gave three verdicts on a payload

**Found by** a tester (a model). A pacs.008 for 999,999 EUR in UTF-7 was `unchecked` everywhere, although our own file reader decoded it. Python read a BIC only up to its first child element,
and the page neither entered an XHTML `template` nor honoured a declared encoding. The verifiers disagreed on 27 of 50 payloads. `lemark-verify` also printed nothing for `incomplete`.

**Cause.** The rule said "well-formed XML", and left that to libxml2, Expat and the browser. The search for a message's name assumed ASCII or UTF-16.

| Option | Result |
|---|---|
| Correct each difference around the three parsers | Not tried. The differences include depth limits, namespace names, encodings and Chromium's own elements, and change with each version |
| Allow only UTF-8 | Banks' Latin-1 and UTF-16 messages, which matched, would fail |
| Count every unknown XML encoding, and every `CdtTrfTxInf`, as a payment | An invoice in Shift JIS, or a pain.001, would become a mismatch. Only encodings that can hide a name count, and only a transaction with a settlement amount |
| **One small grammar, implemented in each verifier** | Chosen, although it replaces a library call |

A value that a comment divides is a mismatch even if its parts add up, because a bank's parser may return only one part.

**Regressions,** which a reviewer (a model) found. The first list of encodings lacked `Cp1250`, `latin2`, `Windows-31J` and others, so an invoice in one was a mismatch. It now has the common ASCII-compatible names; an unknown one still counts.
The ASCII rule also refused the valid `MmbId` `Zürich-7`, after `submit` had paid it. An `MmbId` is now compared without its non-ASCII characters, and after case and width folding. Other compatibility forms, such as circled letters, are only removed.
The file reader compares only exact spellings, so `submit` also runs the readers' check on a transaction with an `MmbId` or a signature, which costs a second parse.

**Tests.** `payload_vectors.py` has the shared vectors, which `test_payload_check.py` gives to the command, Python, the gateway and Chromium. `test_mutated_payloads.py` compares the three on 4,000 mutations, with Expat as a witness.

**Cost.** A payment message in XML 1.1 or an East Asian encoding, which C++ matched, is a mismatch. Python parses in Python instead of in Expat.

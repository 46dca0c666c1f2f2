# One rule for three verifiers

## Problem

The command line, Python and the browser gave different verdicts on the same receipt. libsodium refuses an Ed25519 key or `R` of
small order, while OpenSSL and Chromium's Web Crypto check only the equation. None of the three checked a replica's second
signature line, although docs/formats.md said that an invalid signature of a known replica rejects the note.

Reading the three side by side showed that the signatures were the smaller part. Python and the browser checked four of the
conditions on a configuration and none of those on a change, such as that a replica joins as a learner. The browser's TOML parser
reads TOML 1.1, and its encoder wrapped integers that were out of range. Python took a lone carriage return for a line end.

## Options

| Question | Options | Choice |
|---|---|---|
| Signature rule | The cofactored equation; the plain one with any points; libsodium's | libsodium's. Replicas already apply it, so any other would change what a stored log means. The others need only two comparisons of `y` before their library call, and no curve arithmetic |
| A weak key in a stored genesis | Refuse to load it; load it and never accept the key | Load it. Thirty-two zero bytes, a plausible placeholder, are a point of order 4, and such a ledger must still open. The key is refused where it enters: public files, `genesis show`, proposal files and the leader |
| Followers and weak keys | Check in execution; check only at submission | Submission. A check in execution would split a cluster whose leader is not upgraded yet |
| White space | Around each line; around the file | Around the file for receipts, since a space inside the signed text is an alteration. Around each line for evidence and statements, whose lines are only containers |

The first guess was that a small-order key is harmless to replicas, because libsodium refuses its signatures. But replicas
authenticate parties in TLS, with OpenSSL, so certificates with a weak key are now refused as well.

## Differential test

`tests/interop/test_mutated_inputs.py` mutates nine kinds of input, two of them before signing. With 300 mutations each, after the
fixes above, it found 2 disagreements, both in histories; the one that was examined had white space before the first link, which only C++ accepted.
After that fix, 1,000 mutations of each kind gave none.
A browser round trip per file took 68 s for the fixed vectors; one script that drops each group of files takes 7 s.

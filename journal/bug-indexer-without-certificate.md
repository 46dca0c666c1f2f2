# A replica crashed while it indexed skipped commits

**Found by** seeds 1130 and 1227 of `lemark-sim --streams`, in their first run. It is a regression of the fix that indexes skipped commits on an idle ledger.

**Cause.** That fix calls `handle_commit` when a job ends. By then the replica may have replaced its log, which clears its certificate.

**Fix.** It does so only if the certificate is that of the commit index. Otherwise the next commit follows anyway. It costs nothing.

**Test.** `stream_seeds`, whose range includes both seeds.

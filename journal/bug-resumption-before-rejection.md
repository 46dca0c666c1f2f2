# A frozen key's payments settle after a quick resumption

**Found by** a tester (a model). A key queued 131,000 payments and was frozen. Governors resumed its member 0.4 s later, and the remaining payments settled.

**Cause.** The scheduler rejects 64 payments per run, and only while their member is suspended.

**Fix.** The leader answers `OVERLOADED` to a proposal that resumes a member with open payments, and the command retries. From format version 5, followers and the audit refuse such a governance entry.
A suspended member opens nothing, so the wait ends. Marking the payments instead would need a new field per member or one write per payment.

A disaster recovery can still resume such a member. It pauses the payments until the new key's holder has checked them.

**Test.** `QueueRulesTest.SuspendedMemberIsResumedOnlyOnceItsPaymentsAreRejected`.

**Cost.** A resumption can wait for some seconds.

# `expired` became `committed` after a longer window took effect late

**Found by** a reader (a model) of the leads on outages, and then reproduced on real processes.

**How it showed.** Governors lengthened the duplicate window, and all replicas stopped before the entry had committed. They returned 400 s later, and the new leader's first frame advanced the horizon by the old window.
A `created_at` just before that horizon was `expired`. After a later payment with the same reference, the same query gave that payment's `committed`.

**Cause.** A link dates the governance entry, but not the configuration entry that ends the old window. `WindowHistory` assumed at most a minute between them.

**Fix.** It reads the frames between the two entries from the history, once per process and change, and so derives the exact horizon. It does so only for a query whose answer depends on them: a conflicting `created_at` that only the longer window reaches.

**Cost.** Such a query gets `UNAVAILABLE` while the replica cannot read those frames.

**Tests.** `tests/integration/test_status_after_late_activation.py`, which fails without the fix, and the scenario `status_uses_horizon_of_late_window_change`.

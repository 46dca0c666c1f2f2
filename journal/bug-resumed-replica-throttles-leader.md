# A replica that resumed after a pause ignored its correct leader

**Found by** simulator seed 89173. A replica was paused for 3 s across a change of the configuration, and then ignored the leader for 1.3 s.

**Cause.** Each of about 280 waiting heartbeats named the missed configuration, and each was charged to the sender as a rejection. 200 exhaust a peer's allowance.

**Fix.** Such messages are charged only once their sender has had an election timeout to supply the configuration.
Never charging them was rejected, since a bad peer could then cause the same work without a limit.

**Cost.** A bad peer gets one election timeout of such messages at the ordinary charge, once for each configuration.

**Test.** The scenario `sender_of_unknown_configuration_is_throttled_only_if_it_withholds_it`. The bug was not shown on real processes.

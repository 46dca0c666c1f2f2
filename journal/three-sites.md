# Real payments on three sites

## Questions for separate machines

Seven replicas and their clients saturate one host of 32 cores near 40,000 `bank` transfers/s, so it cannot answer these:

1. Which thread, stage or link limits `bank` with UUIDs and identities between 25,000 and 100,000/s, on seven machines of 8 cores?
2. Does a run on one host predict that limit?
3. Do the changes that follow from the first answer raise the rate at a p99 of 50 ms, beside 1.2.0 and etcd?
4. Do failovers and overload meet their targets there?

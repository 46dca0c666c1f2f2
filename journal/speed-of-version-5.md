# The speed of release 1.4.0 on three sites

## Questions for separate machines

One host [has mispredicted these limits](three-sites.md#the-result), and cannot carry seven replicas beyond 60,000 transfers/s. So these need seven replicas and six member hosts of 8 cores:

1. Where does the time go at 25,000, 75,000 and 100,000/s, before the work on backlogs and after it?
2. Why do transfers wait for seconds when the leader's site is lost at 25,000/s?
3. Does each change of flow control hold there, in outages and surges, beside release 1.3.0?

# A debit overtook the postdated funding of its list

**Found** as a known issue of 1.3.0. A file, array or list whose funding was over 5 s ahead had its later debit rejected with AM04.

**Cause.** A replica refuses only the postdated transfers of a batch, and executes the others. The refused ones then leave the signed order, so that they delay no other caller of a gateway.

| Option | Judgement |
|---|---|
| The postdated transfer keeps its position | Every payment of a gateway waits behind it, and a debit in the same batch still passes it |
| **Its `TransferChain` defers the later calls until it has its answer** | Chosen. Only that list waits. If the funding times out, the chain stops as after any failure |

Only a transfer that opens or credits an account of the member is a barrier, and only if it is over 2.5 s ahead. A deferred call's timeout begins when it starts.

**Tests.** `test_debit_waits_for_the_postdated_funding_of_its_array`, which fails without the fix, and `TransferChainTest`.

**Open.** Later transfers still pass a transaction that needs a search. That has no expected failure yet.

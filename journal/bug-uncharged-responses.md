# Responses were not charged to their party

**Found by** a tester (a model). 4,000 `GetHistory` calls on one connection added over 5 GB to a replica.

**Cause.** A call was weighed by its request. Its response counted toward the party's quota only once the RPC thread had it, and the workers encoded responses faster than that thread sent them.
`Watch`, `FindPayments`, `ListOpenPayments` and `GetSignedTransfer` had the same gap, from the moment that their answer existed. `Read` and `Follow` streams already stop at their unsent bytes.

**Fix.** Every unary response has a `ResponseCharge` from its answer until its stream has it. Beyond 32 MiB per party, further large answers are dropped with `overloaded`.
Encoding uses the party's fair share of the workers, and each 64 KiB of a response counts as a call toward its rate.

**Cost.** At the default rate, a member gets at most 640 MB of unary responses per second from one replica.

**Test.** `test_response_limits.py`.

# A voter that missed a replacement refused the new voters

**Found by** an independent tester (a model) that used the ledger from outside.

**How it showed.** r0 was down while r3 replaced r2. Then r1 failed. r0 and r3 were a connected majority, but never elected a leader.

**Cause.** r0 refused every key outside its latest configuration, and asked only the replicas of that configuration for links.

**Fix.** A hello ends with the sender's latest configuration number, which earlier builds ignore. A replica that opens its bulk channel to a peer with a lower number sends it
a page of links. That peer accepts one message from an unknown key that claims a later configuration, and closes the connection. Links prove themselves, so the sender needs no trust.

**Cost.** Anyone who reaches the peer port can make a replica hold four messages of 4 MiB. Only a replica without a leader looks at one, and after a useless one it ignores the others for an election timeout.
A stranger can therefore delay this recovery, but cause little work.

**Test.** `test_voter_that_missed_a_replacement_learns_it_from_the_new_voter`.

# A status query halted a majority

**Found by** a tester (a model). `lemark status` for a reference that was held, paid and sent again, or stored in two spellings before format version 4,
halted each replica that the client's failover reached. They stayed halted.

**Cause.** The check of the answer required an entry at or after the reference's newest record in memory, even if that record had left the duplicate window.
The lookup then follows the documented rules instead: a rejected duplicate yields to any other entry, and a padded spelling to the retained normalised one.
Both lookups gave the right answer. The check was wrong, and any false check was a halt.

**Fix.**

- A record outside the window bounds the answer only if its entry is known to be no duplicate, and its spelling is normalised.
- The six steps of answers are checked before they are recorded. An illegal one is not taken, so the trace stays valid. The client gets `unavailable`, and the replica counts `answer_withheld`.
  That includes the answers to submissions, which a failover repeats too. Any other illegal step still halts.
- A sampled check that fails, of a response's encoding or of a certificate, then covers every later answer.
- A `halted` file that names the step of an answer is removed at the start. The old trace keeps that step, so the validator still reports it.

**Rejected:** an unhealthy status. One query would then take every replica out of its load balancer. `/healthz` answers 200 with a warning.

**Tests.** `tests/upgrade/test_generated_references.py`, `RecorderTest`, the 35 mutants with the detector `answer_gate`, and `test_response_mutants.py`.
The last two required a halt before. The simulator fails at any withheld answer, as it did at a halt.

**Cost.** The guard of an answer's step is evaluated twice. The validator no longer learns of a wrong answer, since it is in no trace.

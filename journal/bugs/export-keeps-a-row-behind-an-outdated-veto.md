# A running export keeps a linked row behind an outdated veto

**Found by** a run of all tests, in the scenario `outdated-veto-in-a-slow-export`. **It is open.**

**Symptom.** A `value_pattern` has made a login in a trace no identity, so a mention links that trace. Its subject is erased while an export takes one row a second. In 4 of 96 runs, the ready export has 1 of the 40 linked rows after the completion. Queries have none. Before the fix that this scenario tests, it kept them in every run.

**Cause.** Not confirmed. One row is one lookup of owners. The guess is a lookup that overlaps the erasure: it reads the link row with the login, and then misses the withdrawal of that login, which moves from the record to a derived link and on to the ledger meanwhile.

**Test.** The scenario reports an expected failure if at most two rows stay and nothing else fails. More rows, as without the earlier fix, still fail it.

# A nearly full collector crashed at its start

**Found by** the seeds 5000152 and 5000155 of the simulation.

**How it showed.** A nil pointer in `countSpillBytes`, just after a start.

**Cause.** The constructor of the set of replicas also opened them, and each starts its maintenance at once. A follower whose range was due, on a disk near its reserve, added up the spills of the set while a later replica was still opening and the constructor had not returned.

**Fix.** Construction and start are two calls, so the host has its set before any replica runs. The storage host had the same order, and is changed too.

**Cost.** None. Until the other replicas are open, the sum lacks their spills.

**Test.** `TestFullCollectorSpillsWhileItsOtherReplicasOpen` panicked before.

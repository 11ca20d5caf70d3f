# A benchmark restarted a node before the killed one had exited

**Found by** CI, once, at a load of about 100 on 32 cores: `TestDay30BenchmarkProjectsEveryTarget`.

**Symptom.** The erasure after the restart of a storage node was open for 10 minutes. The process list had every node but that one.

**Presumed cause.** The benchmark started the node 100 ms after SIGKILL. A killed process holds its directory lock until its system calls have returned, and a node that cannot take the lock exits. Its log was not kept, so another failure at the start is not ruled out. Twelve further runs at a lower load passed.

**Wrong guess.** That a deposit of derived links held the erasure.

**Fix.** Both benchmarks that restart a node wait for the exit first, and the error now has the node's output. No limit or workload changed.

**Cost.** None.

# The retry of a partly lost batch stored the records of a dropped service

**Found by** reading; the manual stated it as a limit.

**Cause.** A restoration stores the rows of a retry that are missing at its first position. Rows that a service drop had removed on arrival are missing too, and the idempotency record has only their number.

**Fix.** A drop takes all records of its service. So the dropped services are among those without any stored row, and their sizes add up to that number, or exceed it by at most the erased records. A service stays out if every such sum needs it.

**What is left.** Two services of equal size, one dropped and one wholly lost, leave the same bytes in either order. Both are then restored, since a lost record is worse than one that an operator did not want. Storing the dropped services in each idempotency record would decide it, for later batches only; that format change was not made.

**Tests.** `retry-of-a-partly-lost-batch-with-dropped-records`, which counted 3 dropped records before, and `TestDroppedServicesAreThoseThatEverySumNeeds`.

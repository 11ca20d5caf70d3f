# An empty storage replica made logs discard their last copies

**Found by** an independent tester (a model): `lost-commit-with-failed-source` failed in 2 of 12 runs once the check [required the copies in logs](lost-storage-ignores-log-files.md). One run lacked records. The other served linked records of an erased rider. It was not shown on real processes.

**Cause.** One storage disk is destroyed, and the other replica cannot be opened. The logs keep their batches. The operator deletes that directory, as the refusal of `recover` says. The empty replica then responds, which counted as available storage. In a traced run, both logs discarded their backups a second before the loss was declared. The guess that the linked records had the same cause was wrong: their naming batch [did return](returned-batch-loses-its-links.md).

**Fix.** A replica confirms nothing if it ends below the durable offset of the log. It costs no further call.

**Test.** The same scenario: neither violation occurred in 24 runs.

**What is left.** 2 of those 24 runs lacked records [for other reasons](log-omits-the-records-of-other-people.md). A log that has seen storage up for 30 s trusts the cluster map, and so keeps nothing for a replica that fails on a running node.

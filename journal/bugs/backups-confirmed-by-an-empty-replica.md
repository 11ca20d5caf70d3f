# An empty storage replica made logs discard their last copies

**Found by** an independent tester (a model): `lost-commit-with-failed-source` failed in 2 of 12 runs once the check [required the copies in logs](lost-storage-ignores-log-files.md). One run lacked records. The other served linked records of an erased rider. It was not shown on real processes.

**Cause.** One storage disk is destroyed, and the other replica cannot be opened. The logs keep their batches. The operator deletes that directory, as the refusal of `recover` says. The empty replica then responds, which counted as available storage. In a traced run, both logs discarded their backups a second before the loss was declared. That the linked records had the same cause, a discarded naming record, is inferred.

**Fix.** A replica confirms nothing if it ends below the durable offset of the log. It costs no further call.

**Test.** The same scenario: neither violation occurred in 24 runs. That is weak evidence for the linked records, which had appeared once in about 20.

**What is left.** In 2 of those 24 runs the log kept and resent the batch, but no read returned one of its records. The cause is not found, and it is a known issue. No link had expired, so that excuses nothing. Whether the scrub, the resend or the check is wrong is open. A log that has seen storage up for 30 s also trusts the cluster map, and so keeps nothing for a replica that fails on a running node.

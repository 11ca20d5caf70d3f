# A repeated recovery command discarded a completed erasure

**Found by** an independent tester (a model), on real processes.

**How it showed.** `--recover-controllers` was refused beside a quorum, and the systemd unit ran it again every 2 s. It succeeded during the reboot of another controller. The node later joined the old quorum while it led a group of its own. After a rolling restart that group won, and an erasure that had completed meanwhile returned 404.

**Cause.** Five seconds without a quorum counted as the intent of the operator. A join did not compare recovery counts, and a superseded replica deleted its log.

**Fix.** The data directory records each attempt. After a refusal, only the code that it has printed permits another. A recovered leader announces itself to the controllers that have not joined it, admits none that still runs an older log, and such a log is merged. See [the decision](../decisions/superseded-control-logs.md).

**Test.** `TestQuorumThatOutlivesARecoveryKeepsItsReceipts` failed with the 404 before the fix. `TestRepeatedCommandMakesNoRecoveryThatItsFirstCallHasNot` and `TestControllersRecoverFromASurvivorThatMissedAnErasure` cover the code.

**Cost.** A second attempt needs `--confirm-recovery`, or a start of the node in between.

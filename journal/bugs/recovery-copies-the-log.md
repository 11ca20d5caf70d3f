# A recovery of the controllers lost an accepted erasure that a survivor had

**How it showed.** An independent check saw it once: an erasure that got its 202 just before the loss of the controllers answered 404 after their recovery, although a current voter had survived.

**Cause.** The recovered controller [copied the applied state](standby-recovery-discards-ledger.md) of the other survivors, which then deleted their logs. A follower learns of a commit after the leader has responded. If the leader is lost in between, the follower has the entry and never applies it. `TestRecoveryKeepsAnErasureThatASurvivorHasNotApplied` isolates the leader at its 202, and failed in 3 of 3 runs.

The comparison had two more defects, each confirmed by a failing test in `control/survivors_test.go`:

| Case | Result before |
|---|---|
| The recovered controller is a deposed leader with 20 uncommitted entries, and the survivor has one committed entry of a later term | Only the indexes were compared. The 20 were committed, and the acknowledged one was lost |
| The only current voter was added after the recovered controller stopped | It was not asked, and deleted its log later |

## Options

| Option | Verdict |
|---|---|
| Make each survivor apply its whole log, then copy its state | It changes a running node before the recovery is certain, and may apply entries of a deposed leader |
| Refuse while another survivor is ahead | The manual lets the operator choose any survivor |
| Copy the log that Raft would elect: the highest last term, then the highest index | Chosen. The existing forced recovery commits it |

The state is now transferred only if it ends before the snapshot of that log. A controller with an empty log, which was refused, can be recovered from a running survivor.

**Cost.** The log is copied whole: about 16 MiB, at most about 100 MiB.

**What remains.** A survivor that is stopped is not asked. Uncommitted entries of the chosen log are committed, which their clients must expect after a timeout.

# A restart loses an overwritten batch before its resend (open)

**Found by** reading the [resend of overwritten entries](overwritten-acknowledged-batch.md). The simulation shows it in 3 of 4 runs; it has not been shown on real processes.

**How it shows.** A batch is acknowledged in the last 100 ms before a restore that no node witnesses. The old leader returns, and the new one overwrites that entry but refuses its resend, because the disks are low. The old leader is killed, and the batch is lost.

**Cause.** An overwritten entry waits for its resend in memory only. Without a refusal, that takes a few round trips.

**No fix has been tried.** It was found too late to test either of these:

| Design | Risk |
|---|---|
| Refuse the conflicting entries until the resend has succeeded | The resend needs a commit, which needs this replica if the third fails. A timeout would bring the loss back |
| Write the entries to a file first | An fsync in the Raft loop at most elections, which a full disk refuses, and one more kind of file with records for `inspect` |

**Test.** `known-issue-restart-before-a-resend`.

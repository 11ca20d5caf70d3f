# A handover refused batches while the disk of the leader made progress

**Found by** an independent tester (a model), in the review of a changed check. `late-links-across-leader-changes` had failed in 2 of 80 runs on a 503, and 591ce48c made it retry. But the manual promises that a handover refuses no batch, so the check was right, and is restored.

**Symptom.** With fsyncs of 0.9 s on the leader, each of eight clients got one 503, "the outcome of the batch is unknown", in every handover. Nothing was lost.

**Cause.** [A handover waits](handover-of-a-slow-leader.md) until the leader has applied its log, but for 2 s at most, and not at all once a disk task has taken 2 s. One task can have several fsyncs, since each cut starts a file. So a disk that was only slow counted as stalled.

**Fix.** The handover continues to wait while the log has finished an fsync in the last 2 s, for up to 5 s, the timeout of an append. A disk that finishes none is left as early as before.

Real processes, eight clients, two to six handovers each. Three of those at 0.9 and 1.3 s ran beside the other build.

| Fsync of the leader | Refused in a handover, before | After | Until the new leader, before | After |
|---|---|---|---|---|
| 0.3 s | 0 | | 3.8 to 3.9 s | |
| 0.6 s | | 0 | | 6.8 to 8.7 s |
| 0.9 s | 8 | 0 | 3.0 to 5.0 s | 4.9 to 8.3 s |
| 1.3 s | 8 | 3.5 | 3.4 to 4.7 s | 5.2 to 11.8 s |
| 1.7 s | 8 | 4.7 | 3.9 to 5.6 s | 7.0 to 10.7 s |

**Cost.** The partition stays on a slow disk 2 to 5 s longer in the mean, and its slowest batch took 5 s instead of 3.7. A node that stops gives its handovers 2 s, so on such a disk it can leave an election.

**Limit.** Above about a second, the pending fsyncs outlast the timeout of an append, and above 2 s the leader does not wait. To respond in time, it would have to apply committed entries before it has synced them, which was not built: the Raft library applies only synced entries beside asynchronous writes, and a flush would not cover a batch that is acknowledged without being applied (I12). That is a known issue.

**Test.** `TestHandoverWaitsWhileTheFsyncsOfTheLeaderFinish` failed before. With a slow disk in all six changes of the leader, the restored scenario failed 2 of 70 seeds before, and none of 270 after.

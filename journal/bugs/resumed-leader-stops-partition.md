# A resumed leader of a lost history stopped its partition

**Found by** the independent check of the untested fixes.

**How it showed.** A leader was paused while a restore that no node witnessed let the other two replicas elect one in a lower term. When it resumed, both failed. `recover` then kept the old leader, and lost 5 acknowledged batches below the offset that it reported.

**Cause.** Only candidates were compared with the committed terms. A paused process skips its ticks, so it still led, and a follower stops at the first contradiction by a leader.

**Fix.** A leader whose loop has not run for two election timeouts steps down before it sends anything. The clock of a suspended machine can stop too. So a replica that had another leader in the last 5 s ignores a contradicting one for 5 s, which only one with a quorum survives. A heartbeat now has the term of its commit index, because an idle leader showed no contradiction otherwise.

**Cost.** An election after a pause of 2 s, even if the followers were paused too. Up to 5 s until a replica that was paused notices its own divergence.

**What is left.** `recover` still discards a diverged log that has found no leader, and now says so. Keeping it was not built: it would have to run across the recovery and its own restarts, and can occupy the only node for a second voter. Expected failure: `TestRecoveryKeepsADivergedLogForItsResend`.

**Test.** All six cases of `TestResumedLeaderOfLostHistoryStopsNoOtherReplica` fail without the fix. The reproduction now ends with all 10 batches, without `recover`.

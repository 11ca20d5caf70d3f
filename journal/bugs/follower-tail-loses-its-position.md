# A retry reported another position after a recovery without any election

**Found by** an independent tester (a model), on real processes, in [the fix for reused positions](position-reused-after-a-log-recovery.md).

**Symptom.** The leader and one follower were destroyed 10 ms after a 200, and the controller restarted before `recover`. The retry reported 0:549755813897 instead of 0:9, in 2 of 2 runs. Without that restart, and before that fix, it reported 0:9.

**Cause.** Only the memory of the controller leader has the last term of a log. A new one took every seed for a deposed leader. That is the usual case if one of the lost machines led the controllers, and under load a follower always has a tail.

**Fix.** A replica without a leader reports whether it was a follower in the term of its last entry, and has heard of no later term. Its tail is then on two of three disks, so a new controller leader keeps those positions. The field exists from cluster version 3.

**Limit.** A leader sends entries before its own fsync. If it crashes in between, a successor overwrites them while that follower is cut off, and then both other disks and the controller leader are lost, a position can be reused, as in 0.4.0. This is from reading.

**Test.** `retry-of-the-tail-beside-restarted-controllers`. It failed 6 of 6 seeds before.

That scenario also showed [another bug](veto-in-an-added-partition.md).

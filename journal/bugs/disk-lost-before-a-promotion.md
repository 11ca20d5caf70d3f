# The loss of one disk just before a promotion needs `recover`

**Open.** It came with [the fix of a replacement that dies after its promotion](replacement-log-costs-the-quorum.md). Release 0.4.0 has that bug instead.

**Found by** random simulation seed 6100215: "partition 2 was recovered after the loss of 1 disks, expected a 409". The check is right.

**How it showed.** Replica 29 was down, and 43 began to replace it. 0.4 s later the leader, 30, lost its disk. When 29 had returned, 31 was elected, and stepped down after a second although 29 and 43 followed it. No leader came until `recover`.

**Cause.** The leader demotes the silent voter, and promotes the replacement in the next iteration of its loop, up to a second later. In between, the voters are 30 and 31. The log of the seed has no configurations, but fits only this: 31 had the demotion without having applied it, won with the vote of 29, applied it, and then needed 30. The return of 29 cannot help, because its promotion needs a commit.

**No acknowledged batch is lost.** A commit of two voters is on both, and an earlier one on two of three. So a survivor has each, and `recover` waits for every active replica and continues from the most recent log. Its "may be lost" is only cautious here. The scenario sends a batch after the demotion while storage is down, and then requires its record and the replay of its response.

| Option | This scenario | `replacement-log-killed-at-its-promotion` |
|---|---|---|
| Demote, then promote (today) | Needs `recover`, 8 of 8 seeds | Passes |
| No demotion, as in 0.4.0 | Repairs itself, 4 of 4 | Fails 4 of 4 |
| Promote, then demote (a8fdbafd, reverted) | Repairs itself, 4 of 4 | Fails 4 of 4 |
| Propose the second change as soon as the first is applied | Not built. It shortens the step to one commit, and does not remove it. | |
| One change through joint consensus | Not built. It should pass both: 30 and 31 are a quorum of both configurations, and so are 29, 31 and 43. | |

Single changes must pass through two voters or four, and each has one of the two bugs. Joint consensus is the fix. It needs a new type of entry behind a cluster version, and all code that reads the voters must handle two sets: read quorums, the standby, witnesses, the recovery of a seed and the reports to the controllers. That was too much to test before the release.

**Why the earlier fix stays.** With four voters, any stop of one of three nodes costs the quorum. With two, any stop of one of two does, and the result is worse only if the replaced node returns first. That is a node that has already been down for `repair_delay`. This is a judgement: neither rate was measured.

**Not tested.** The control group takes the same steps, so by reading it can need `--recover-controllers` in the same way.

**Test.** `TestRegressions/disk-lost-before-a-promotion` is the expected failure. Its first version missed the step in 4 of 59 runs, so it now repeats the replacement if a survivor has the promotion. Random seeds keep their check, and can fail with this bug.

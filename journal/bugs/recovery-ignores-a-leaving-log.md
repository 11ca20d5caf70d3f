# `recover` passed over the most recent log

**Found by** one failure of the default seed 14, while the suite was timed on two cores. 150 repetitions did not fail again, and only the last 100 lines of its log were kept.

**Symptom.** Two disks of a partition were destroyed. `recover` continued from a log that had applied offset 33, and reported that later batches may be lost. The batch at offset 37 was gone, and with it the link of two other records. The simulation allows that only if no surviving disk has the batch.

**What we inferred from that log, wrongly for this seed.** A network partition had separated the chosen survivor from the three other voters, so another survivor must have had the batch. The planner had one reason to skip a longer log: it preferred a member to a replica in the state `leaving`. But such a replica votes until the leader has heard of its release, and this leader was cut off from the controller. The preference came with the first recovery without any member, in which leaving replicas were only a fallback. It is in 0.3.0 too, and against the manual.

| Guess | Why not |
|---|---|
| A standby had the batch without its rows | It applies those entries at once, and the seed had applied less. |
| A joining replica had it only in a copied spill | The batch was 0.4 s old at the loss. |

**Fix.** The most recent log is the seed, by term and index. A member wins only a tie.

**Tests.** `recovery-from-a-leaving-log` builds that state: 5 of 6 seeds lost three acknowledged batches before, and 40 of 40 pass now. Its first version passed without the fix, because a blocked link delivers its bytes when it heals; it now kills the lagging member. Seed 14 had [another cause](overwritten-entry-counted-as-a-copy.md).

**Left, by reading, and [fixed since](recovery-ignores-surviving-copies.md).** Two more places can hold the last copy after such a loss: the spill that a joining replica has copied before it installs its snapshot, and the files of a replica that is being destroyed on a node that is down. Neither can be the seed, and `recover` reports their batches as possibly lost. Each needs the loss of two disks within about a second of a replica change. The simulation still counts both as surviving copies, so a seed that meets one fails. A failed seed now prints all its faults and replica changes.

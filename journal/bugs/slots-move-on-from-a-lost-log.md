# Slots that move on from a recovered log lose their idempotency records

**Found by** the seed 6000414 at 7891174c. An independent tester (a model) then showed it on real processes: 16 to 20 of 120 retries were stored again in each of 3 runs, and none in 2 runs with the fix. A run with two of three collectors on 0.4.0, among them the survivor, still stored 17 again.

**Symptom.** Slots had moved from partition 2 to 3, and were moving on to 4 when partition 3 lost its log quorum. After `recover`, the retry of a batch of partition 2 was stored again in partition 4. Partition 2 still had its record, and the report of the loss did not cover it.

**Cause.** A recovered log copies the records of the slots that the map assigns to it again. These were already assigned to partition 4, which copied only from partition 3.

**Fix.** If the offset of its source shows a log recovery, a partition also copies from all the others. It then copies from the source once more, because the last record of an ID counts. A recovery between the two steps of a move repeats it.

| Option | Why not |
|---|---|
| The source says whether its log ever had the slots | A sealed range and one that was never opened look the same, and it needs a new message. |
| Take the count of recoveries from the map | The map of the destination can precede the recovery. |

**Test.** `retry-after-two-slot-moves-and-a-lost-log` failed 6 of 6 runs before the fix, and passed 20 of 20 after it.

**Cost.** A move out of a partition whose log was ever recovered needs the leaders of all partitions, and reads their tables. The slots stay open at the source meanwhile. With 200,000 records, growing from 2 recovered partitions to 24 took 27 s instead of 23 s, in one run each, and no batch took over 70 ms. Other moves do not change, nor does any message.

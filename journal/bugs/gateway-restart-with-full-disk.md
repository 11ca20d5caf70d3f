# A gateway that restarts with a full disk loses acknowledged batches

**Found by** the independent check of the clients.

**Symptom.** An offline Collector 0.165 with `gateway.yaml` filled its disk before its queue, and was restarted. Ten batches that it had answered with 200 never arrived, also after another restart with free space.

**Cause.** In the Collector's `persistent_queue.go`. At a start, `enqueueNotDispatchedReqs` deletes the batches that were in flight and appends them again, in separate transactions, and then clears their list whatever the result. In the test's debug log the deletion and all ten appends fail, so the bytes stay in the file without a reference. Each failed append advances the write index, and the Collector later sends an empty request for it.

| Option | Verdict |
|---|---|
| A smaller default for `queue_size` | No size fits every disk, and a small one ends the six hours offline. The configuration cannot read the free space. |
| No default | A gateway that follows the last release's manual would no longer start, and a value above the disk would still lose data. |
| `max_size` of `file_storage` | By its documentation it fails the write, as a full disk does. Not tried. |
| `num_consumers: 1` | Bounds the loss at one batch for each signal, but does not end it. |

**Fix.** No setting avoids the defect, so a start must never meet a full disk. `reserve-queue-space` runs before each start. It keeps a file of up to 3 GiB that the queue cannot use, and shrinks it until 1 GiB is free. That covers 30 batches at the receiver's limit of 20 MiB. If the reserve is used up, by three starts on a disk that filled again each time, the script fails and the queue stays untouched.

**What remains.** The Collector needs one transaction for the move. Its source also shows a loss if it is killed between the two, or if the write that dispatches a batch fails. Both were reproduced later: [the first](gateway-loses-accepted-batches.md) and [the second](gateway-fills-its-disk.md).

**Wrong guess.** The first test counted requests, and saw no loss because of the empty ones.

**Tests.** In `test/otel`: `TestGatewayKeepsItsQueueAcrossARestartWithAFullDisk` and `TestGatewayDoesNotStartWithoutFreeSpace`. `TestCollectorWithoutAReserveKeepsItsQueueOnAFullDisk` is the same workload without the script, and an expected failure. Those with a full disk skip without the right to mount a tmpfs.

**Cost.** 3 GiB of the gateway's disk, and no start with less than 1 GiB free.

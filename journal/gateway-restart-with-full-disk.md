# A gateway that restarts with a full disk loses acknowledged batches (open)

**Found by** the independent check of the clients (`gateway_full_disk_loses_batches`).

**Symptom.** An offline Collector 0.165 with `gateway.yaml` filled its disk before its queue, and was restarted. Ten batches that it had answered with 200 never arrived, also after another restart with free space.

**Cause.** In the Collector's `persistent_queue.go`. At a start, `enqueueNotDispatchedReqs` deletes the batches that were in flight and appends them again, in separate transactions, and then clears their list whatever the result. In the test's debug log the deletion and all ten appends fail, so the bytes stay in the file without a reference. Each failed append advances the write index, and the Collector later sends an empty request for it.

| Option | Verdict |
|---|---|
| A smaller default for `queue_size` | No size fits every disk, and a small one ends the six hours offline. The configuration cannot read the free space. |
| No default | A gateway that follows the last release's manual would no longer start, and a value above the disk would still lose data. |
| `max_size` of `file_storage` | By its documentation it fails the write, as a full disk does. Not tried. |
| `num_consumers: 1` | Bounds the loss at one batch for each signal, but does not end it. |

The fix belongs in the Collector: one transaction for the move, or a failed start. Until then the manual gives the size of disk at which the queue fills first, which loses nothing.

**Wrong guess.** The first test counted requests, and saw no loss because of the empty ones.

**Test.** `TestGatewayKeepsItsQueueAcrossARestartWithAFullDisk` in `test/otel`, an expected failure that showed in 60 of 60 runs. It skips without the right to mount a tmpfs.

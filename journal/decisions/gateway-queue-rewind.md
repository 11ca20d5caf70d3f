# Rewind a gateway's queue before its Collector starts

**Problem.** At its start, Collector 0.165 deletes the batches that were in flight in one transaction, and appends them in one transaction each (`enqueueNotDispatchedReqs`). It handles SIGTERM only afterwards. For 10 batches of 650 KB the interval took 50 to 75 ms, and three signals in it left 2,000 to 4,000 of 24,000 records. No setting avoids the function. It does nothing if no batch is in flight.

| Option | Verdict |
|---|---|
| Keep a hard link of the file, which `compaction.on_start` replaces, and restore it after an unfinished start | Not built. Nothing durable tells that a start has finished. The log is not synced and its level can be overridden, and a wrong guess discards every batch since the start. The link would also keep delivered records of erased people until the next start. |
| Drain that link as a second queue | Not built. It sends the whole backlog twice, and relies on deduplication for all of it. |
| A Go program that moves the batches in one bbolt transaction | Not built. It is the conventional way, but a gateway has only the Collector and the scripts, so every existing gateway would stop starting or stay unprotected. |
| A patched Collector | The project ships none. |
| **Lower the read index in place, and drop the list of batches in flight** | Chosen. |

**Why it is safe.** The batches in flight are still stored under their indexes. bbolt has checksums only in its meta pages, so `rewind-queue` can change the value of `qmv0` without moving anything. It writes 8 bytes of the read index, syncs, and then shortens the value, whose last field is the list. After the first write alone, the queue is valid and the next run repeats both. The script holds bbolt's lock. It checks the meta checksum, each page ID and type, both keys and every field before it writes, and otherwise leaves the file unchanged.

**Cost.** A batch that was delivered after the oldest one in flight leaves a gap, for which the Collector sends an empty request. That is at most 10 after an outage. If one batch was stuck for long while others passed, the next start first sends one empty request for each of those. The script depends on the queue layout, and `test/otel` runs it against the pinned Collector.

**Wrong guess.** The first version failed at once on a locked file. In 1 of 4 runs the lock outlasted a killed Collector that had been reaped, so the script waits up to 5 s.

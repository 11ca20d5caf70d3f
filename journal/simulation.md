# The cluster simulation

The promises must hold under any combination of faults, and "completed" must mean that no byte is left. Tests with real processes cannot cut the power or look at every disk at the instant of an answer. `test/simulation` can; `docs/testing.md` describes it.

## Choices

**An own filesystem, `internal/simdisk`, instead of Pebble's `NewCrashableMem`.** Reading its source showed three gaps. Its only copy, `CrashClone`, makes everything that it keeps durable, so a kill followed later by a power loss cannot be modelled. An unsynced removal never survives a crash. And several disks cannot be read at one instant, which the two-copies check needs while segments move. The goroutines of a killed node finish on a copy that nobody observes.

**A process for each seed.** The first version ran seeds as bubbles of one process and died with "receive on synctest channel from outside bubble": parquet-go pools zstd decoders, which hold channels. A process also ties a panic to its seed.

**Latency only outside Pebble.** Virtual time does not pass while a goroutine waits for a `sync.Mutex`, and Pebble holds mutexes across I/O.

**Cost.** The aim was 1 to 2 CPU-seconds a seed. Measured: 3.3 s on a lightly loaded machine, and 4.5 to 5.1 s with a load average above 60 on 32 cores. The profile is flat: allocation 17%, disk audits 10%, TLS handshakes 9%, the two-copies check 6%. The checks were not thinned out to reach the aim.

## Bugs found

| # | Symptom | Cause | Fix | Kept as |
|---|---|---|---|---|
| 1 | A 200 with one durable copy (8 of the first 100 seeds) | After `recover` the seed is the only voter and commits alone. | 503 until there are two voters. | scenario `recovery-with-full-spill` |
| 2 | A new node never joins (seed 128) | The control leader was a controller outside the join list, and the leader hint had no address. | The hint carries the address. | `TestClientFindsLeaderOutsideItsList` |
| 3 | An acknowledged record drops to one copy (seed 13) | `recover` during an election took "no leader" for "no quorum" and destroyed a healthy replica. A second call also repeated a recovery from stale reports. | Replicas report their voters and recovery count; a log with a quorum is left alone. | `TestRecoverLeavesAnElectingPartitionAlone` |
| 4 | 503 for ever after `recover` (seed 15) | The durable offset waited for a segment with the new offsets, and the full spill refused the batch that would have made one. Inferred from the code and the configuration of the seed; the log had no error. | The first cut after a recovery makes a segment even if it is empty. | scenario `recovery-with-full-spill` |
| 5 | "slot is not open" for ever (7 of 50 runs of a scenario) | The seed had missed a slot move that the controller had finished. | A recovered leader follows the map and imports the idempotency records again. | scenario `lost-log-quorum` |
| 6 | A 200 with one durable copy (seed 1438) | `CreateDirectory` took an existing parent for durable, although a failed fsync or a kill had come between its mkdir and its sync. | It also syncs the deepest existing ancestor. | `TestCreateDirectorySyncsTheParentThatAKilledCallLeft` |
| 7 | 37% of the CPU of seed 33 in TLS handshakes | Each call to a replaced node's ID dialed its successor and completed a handshake. | One such dial a second. | no test |
| 8 | Erasures blocked by `rule_backfill` for ever (3 of about 770 seeds) | A partition that was added during a backfill started after the sequence of the rule change, and never logged its version. | The leader logs an erasure entry also when only the rule version is behind. | scenario `partition-added-during-backfill` |
| 9 | After `recover`, records that one storage replica had kept were dropped (seed 88) | A replica decided from a map that it had read before a long poll, and took the new segment from the spill instead of following its peer. Inferred from the log and the code. The records were within the declared loss. | The offsets of the spill decide. | no test |
| 10 | A 200 for records that are on no disk (seed 451) | The seed was a deposed leader. `recover` committed its divergent tail at offsets that storage had consumed from the true log, so the records were skipped, and their idempotency record answered the retry. Inferred from the log and the code. | Idempotency records above `may_be_lost_after_offset` are ignored, so a retry stores the batch again. | no test |

Bug 5 survived 900 passing seeds, because the simulation destroyed disks only in a cluster that had just been seen healthy. It was suspected from reading the code, and appeared as soon as the survivor was allowed to lag. Seed numbers belong to the fault lists of their time.

Seeds 95 and 1416 passed when they were repeated without the fix of bug 8. Its scenario reproduced it only once the new rule matched every record, which makes the backfill slow.

One check was wrong. Seed 1897 demanded that the cluster repair itself after one lost disk, but a log had been down to two voters: a replica had failed to open on a full disk and was given up before its replacement had joined. That needs `recover`. The simulated operator now calls it after any lost disk, and no loss is excused unless two disks were destroyed together. The [final review](final-review.md) then fixed the cause, a replica given up for a passing `ENOSPC`, and the operator calls `recover` after one lost disk only if files were corrupted.

A storage replica still skips a peer that is down when it crosses a recovery. The two can then differ within the declared loss, and the two-copies check would report it.

One limit was found by reasoning and is now documented: after a log recovery, storage can hold a batch whose idempotency record is lost, so its retry stores it again.

## Deliberate breaks

Each break was compiled in with `go test -overlay` and never committed. Seeds ran from 1 upwards, at most 25; the table gives the first that failed.

| | Break | Seed | Caught by |
|---|---|---|---|
| I1 | The table is not consulted after log truncation | 1 | history: `retry_answer` |
| I1 | No wait for an attempt in flight | 1 | history: `retry_answer` |
| I1 | A snapshot copies no idempotency records | 1 | history: `retry_answer` |
| I1 | A slot move imports none | 2 | history: `conflict` |
| I2 | No second filtering after an erasure entry overtakes a batch, with 300 ms of delay to widen the window. The delay alone passes 25 seeds. | 1 | disk audit: a log file |
| I3 | The ingest filter forgets tombstones after 8 sequences | 2 | disk audit: a segment |
| I3 | A node that lacks tombstones does not wait | 1 | history: `erased_record` |
| I4 | No fsync of the log | 1 | two copies |
| I4 | The log is truncated before the spill has the records | 1 | two copies |
| I4 | One storage replica makes an offset durable | 1 | two copies |
| I5 | The generation is not compared | 16 | the rolled-back node is not quarantined |
| I6 | Only active replicas are consumers | 2 | disk audit: a log file |
| I6 | The reader watermark ignores live responses | 4 | an erased subject reaches a client. Missed in 25 seeds before the client with stalled answers was added. |
| I6 | Exports are no consumers | 1 of `stalled-exports` | disk audit: the durable state of a Parquet file. Missed in 25 seeds before that fault was added. |
| I7 | A store acknowledges without regard to its segments | 4 | disk audit: a segment |
| I7 | `Send` raises the stamp without scrubbing | 14 | disk audit: a segment |
| I7 | No admission floor, and no minimum stamp in a fetch | none | **Not caught.** See below. |
| I8 | Nodes that are down do not block | 1 | disk audit: the log of the down node |
| I9 | Readers skip the ledger head | 1 | history: `erased_record` |
| I9 | Pages are not masked | 1 | the query after a rule change |
| I10 | A duplicate logs its attributes | 1 | the scan of log lines |
| I11 | Storage is read beyond the start of the spill | 7 | history: `duplicate_record` |
| I11 | A lagging replica answers | 1 of `long-storage-stall` | history: `missing_record` |
| I11 | Corrupt pages are skipped | 1 of `corrupt-storage-replica` | history: `missing_record` |

Without the admission floor, a copy is dirty only if its donor is behind the receiver's watermark. That donor blocks the completion itself, and the receiver scrubs the copy within milliseconds, so the violation needs a repair whose donor acknowledges inside that window. The simulation did not produce one.

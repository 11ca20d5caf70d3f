# Final review

A model that had written none of the code compared the public interface with a running `tombline dev`, and read the code of the erasure and durability promises against the invariants. It read `partition`, `idempotency`, `storage`, `store`, `transfer`, `replicaset`, `reader`, `export`, `inspect`, `wal` and `node`, and the main paths of `multiraft`, `erasure`, `membership`, `controller`, `placement`, `ingest` and `query`. It did not read `segment`, `subject`, `tombstone`, `transport` or `control`, and it compared the uses of etcd raft, Pebble and Linux with what it knew of them, not with their sources.

## Fixed

| Fault | Seen by | Fix | Test |
|---|---|---|---|
| Retention trusted each node's wall clock, so a clock that was a year off deleted confirmed records. Idempotency records expired by the same clock, and an arrival in the future stopped retention. | Reading. The new scenario failed on the old code: a record had one copy left. | `clusterclock` | scenario `wrong-clock`, `TestRetentionIgnoresUnknownTimes`, `TestJumpOfEveryClockIsFollowedSlowly` |
| A first member of a log whose `wal` directory was missing bootstrapped it again and voted for a lagging replica, which loses acknowledged batches. | Reading. The new scenario failed on the old code. | A marker in the idempotency table. `recover` does not count an empty log as a voter. | scenario `missing-log-directory`, `TestRecoverLeavesAnElectingPartitionAlone` |
| After `recover`, a seed that had copied a spill for a snapshot, and not installed the snapshot, could never build a segment. Erasures stayed blocked. | Seed 9, in 1 of 4 repetitions | The first segment starts where the spill ends. | `TestRecoveredLogContinuesASpillThatIsAhead` |
| A replica that could not open on a full disk was destroyed, which left its log with two voters. | The change to the simulation below | `ENOSPC` is retried and not reported as a failure. | `TestFullDiskAtOpenIsNoFailure` |
| A missing spill still counted as a copy. With a missing idempotency database, retries would be stored twice. | Reading | The replica fails and is replaced. The node refuses to start. | scenario `missing-spill-directory`, `TestStartRefusesLogsWithoutIdempotencyRecords` |
| A `reference` that repeated a subject's value kept it in the ledger and the receipt for ever. | A warning in the manual | It is stored as `[subject]`. A 400 would have left the person unerased. | `TestReferenceLosesSubjectValues` |
| The leader kept the highest offset that a storage replica had ever reported, so an emptied one still counted as synced. | Reading | It keeps the latest. | none |
| The removal of an export by a killed process was not synced at the next start. | Reading | One directory fsync. | none |
| A 416 of a download was plain text. | The interface check | The error object. | `TestUnsatisfiableRangeIsAJSONError` |

The interface check also covered ingest answers and headers over HTTP, each filter operator, limits, counts, partial answers, erasure requests and blockers, an emptied directory, attestation, export states, `inspect` on a copy, the client commands, and reopening after SIGTERM. It did not cover gRPC, a completed drain or `needs_operator` after a minute.

### The clock of retention

| Option | Why not, or why |
|---|---|
| Limit the local clock by the monotonic clock | A restart resets the limit, and a wrong clock usually comes with a restart. It does not protect arrival times. |
| The controller leader's clock | One wrong clock then deletes both copies. |
| The median of a few peers, with that limit on top | Chosen. It needs no stored state and no controller, and costs 4 calls a minute. |

## Left

[caveats.md](caveats.md) has the later fixes of the first five.

| Limit | Why it stays |
|---|---|
| If most clocks are far ahead when a node starts, it deletes what looks expired. If most are far behind, new records expire early. | A node cannot tell the first from a long outage without a trusted time source. |
| A node that has lost both `log/` and `idempotency/` but kept its identity bootstraps its first logs again. | The marker is lost with them. The map would have to record that a replica has started. |
| A receipt omits a downloaded export that was deleted or expired before the erasure. The audit log has the download, but not its subjects. | It needs subject digests of each downloaded part to outlive the export: a new stored format and a new consumer. |
| Bit rot in the last batch of a log file looks like a torn tail. | Nothing follows it. The leader's heartbeat reveals the loss only while that leader lasts. |
| With exactly 2 storage nodes, a quarantined one blocks erasures until a third joins. | It costs time, not data. |
| A backfill, a received segment or a repair holds the watermark for one segment, and a repair of missing files for the whole gap. | It costs time. A segment of 512 MiB takes 16 s at the default `rebuild_rate`, and longer if copies share it. |
| Jaeger's service listing counts 24 hours of spans. It fails with 503 once that takes 30 s. | A shorter window would omit services silently. It needs an index of services. |
| An expired export reports revision 1. A batch of erasures with an element of the wrong JSON shape is one 400. `cluster.json` stays after `tombline dev` stops. | Nothing is lost. |

A storage replica that adopts the start of its peer is sound once the start rises only by retention under the shared clock or by `recover`.

## Changed tests

| Change | Verdict |
|---|---|
| `TestEveryDamagedByteIsCorruptionOrTornTail` has a case for padding | As strict. Each byte of a frame keeps its expectation, and damage to padding must keep all 4 entries. |
| The store's audit excuses a fingerprint that a surviving row has under the newest rules | As strict when the audited view has the newest rules. Under an older view it is slightly weaker, and has to be: a backfilled file lists that fingerprint rightly. The earlier version was never committed, so this rests on reading. |
| The Raft tests pinned `MaxCommitDelay` to 10 ms | The limits were unchanged, but no Raft fault test ran the default of 25 ms. Now only `TestLoadSharesSyncsAndMessages` pins it. Scaling its limits instead failed (105 fsyncs against 92), because the batch size takes time to grow. |
| The default number of seeds went from 16 to 10 | Weaker. Restored. |
| The simulated operator called `recover` after any lost disk | Stricter about losses, weaker about liveness, and it hid the `ENOSPC` fault. After one lost disk it is now called only if files were corrupted. |
| A 409 no longer makes a batch's outcome unknown; a clean exit after a shutdown is accepted | Stricter; part of a new fault. |
| The report omits gaps before a partition's first answer and after the end of the run | No check changes. The figure for outages misses one that is in progress at either end. |

## Second review

Another model read all non-test Go code, the console's scripts and the shared test support, against the design and the style guide. It did not read the `_test.go` files or the console's CSS; it searched the tests for everyday words. Other work went on meanwhile, and it read those changes as diffs, through commit `d37f55d`.

### Faults

Each test failed on the old code.

| Fault | Fix | Test |
|---|---|---|
| A node that was cut off while partitions were added answered from its old map once it reached the controllers again: a count of 6 or 8 for 16 records, with status 200, in 3 of 8 runs. Exports and drop counts used the same map. | The ledger head carries the partition count, and a read waits for such a map. | scenario `partitions-added-during-isolation`, `TestReadHeadWaitsForNewPartitions` |
| The leader of a moving slot forwarded a batch again after a lost answer. That counts as a second arrival, and stores a batch twice that is not deduplicated. | Both forwarders use `partition.Append`. | `TestBatchOfAMovingSlotIsNotResentAfterAReset` |
| `Buffer.Drain` deleted every batch when an `http://` URL named a TLS port, because Go's server answers that with 400. | Only a 400 with an OTLP body rejects a batch. | `TestBufferKeepsBatchesSentWithoutTLSToATLSPort` |
| `inspect` reported no match in export parts when `--data-dir` was above the data directory, and panicked when it was a file. | Parts are decoded at any depth. | `TestExportPartIsDecodedAtAnyDepth` |
| The JSON of a flat record took time exponential in the depth of maps with a duplicate key: 4 s at depth 22. One small record could stall every search and export that returns it. | A nested value is rendered once. | `TestDuplicateKeysAtEveryDepthRenderInLinearTime` |
| A 503 of the API held the peer address of a leader. | The field is left out. | `TestMuxAnswers` |
| A stalled form body of a compatible API kept its handler for ever. | `api.ParseForm` has the timeout of a JSON body. | `TestStalledFormBodyTimesOut` |

### Logic that was written more than once

| Logic | Now in |
|---|---|
| Locks made of a channel | `platform.Semaphore` |
| The decoders of segments and idempotency records | `codec.Decoder` |
| Serving a command or a linearizable read of the control group, in four services | `control.HandleCommand`, `control.HandleRead` |
| Decoding a search and a count; parsing `limit`; writing encoded JSON | `queryapi.decodeQuery`, `api.ParseLimit`, `api.WriteEncodedJSON` |
| JSON calls of the client; creating the client of a command | `requestJSON`, `withClient` |
| The name of a node; the causes of blockers; the type of the routing table | `Map.GetNodeName`, `replicaset`, `client.Routing` |

The shared decoder costs nothing measurable. Both builds ran at the same time on one core of a busy machine; these are the median user CPU-seconds of 3 runs, setup included.

| Benchmark | Own decoder | `codec.Decoder` |
|---|--:|--:|
| `BenchmarkStore/all-columns`, 200,000 rows, 300 times | 7.02 | 6.91 |
| `BenchmarkStore/subject`, 60,000 times | 11.01 | 10.91 |
| `BenchmarkWriter/merge`, 10 times | 16.72 | 16.73 |

PyArrow and DuckDB read equal rows, apart from the uncompared `time`, from Parquet exports of each signal with 1, 50,001 and 80,002 rows, including dictionary columns that are all null.

`TestImportsFollowTheDocumentedLayers` now checks every import against the table in `docs/internals/architecture.md`.

### Left

| What | Why it stays |
|---|---|
| `client` imports `cluster`, `codec`, `platform` and `subject`. | Copies would repeat the slot hash, the checksum and the rules. The layer test bounds the list. |
| Only tests call `Client.AddRules`, `Recorder.BeginAbsence` and `Mux.ListRoutes`. | The first is public API. The others let tests check early completion, the OpenAPI file and the scope of every route. |
| `semaphore.Weighted` is used beside `platform.Semaphore`, also with weight 1. | It is a library, and differs: it refuses an ended context even if a slot is free. |
| `task.isLookup` and `program.isLookup` classify a query separately. | The coordinator does not compile a task. |
| `workload` has its own protobuf encoder. | The generator stays independent of the parser that it tests. |
| `dev`, `bench` and the test harness each check for free ports, and `tombline-load verify` declares three flags again. | Each copy is a few lines, with its own message. |

## Third review

A third model took up what the first two had left.

| Fault | Fix | Test |
|---|---|---|
| A receipt omitted a downloaded export whose rows only a later rule matches. | [`unchecked_exports`](../decisions/export-speed.md#receipts-after-a-rule-change) | `TestReceiptListsExportsDownloadedUnderOlderRules` |
| `inspect` above or within a data directory used the default rules, and reported no match for an added alias. The second review had relied on its text search, which misses compressed pages and values under 8 bytes. | It applies the rules of each data directory below its argument, or else of the nearest above, and lists them. A node that missed a rule change is then also audited under the rules of its peers. | `TestRulesApplyAboveAndWithinADataDirectory` |
| Loki answered 422 if a row was scrubbed between the two passes of both attempts of a search, because a short page with a cursor was taken for the size limit. | It continues from the cursor, and measures the size. | `TestShortPageIsContinuedWithinResultBytes` shortens the pages itself. The race was not reproduced. |
| No test checked that the roles pass their floor to the store. | None needed. | `TestStoreFloorCoversRegistrationAndCompletedStamp` and its twin for the spill fail without either term. |

### The last 250 ms of a log

A 200 follows the fsync of the log, so only a restore, a deletion or a disk that ignores fsync can shorten a log behind an acknowledgement. The generation file misses such a loss if it is confined to what was written after the last update of that file. The other copy is intact, and reaches the third replica. A batch is lost only if that other node fails first, and the shortened replica then votes for the third.

| Option | Result |
|---|---|
| Record the end of the log before each acknowledgement | A second fsync in series on every commit. It finds a deletion, but no restore, which rolls back both files. |
| After a restart, vote only once every other replica has answered | Closes both. One dead node and one restart would then stop a partition until an operator acts. |

Both were rejected by reasoning. This is the case of a rollback without a witness: the only machine that knows of the lost entries is down.

### Checks without a finding

| Check | Result |
|---|---|
| `go test -count=1 ./...` on 2 cores of a shared machine, commits e857a9d and 43bd454 | 5 min 29 s and 5 min 24 s |
| The changes to the server from aba2d96 to 43bd454, read as diffs | An unused index lookup and a shadowed name |
| Simulation seeds 3000 to 3399, commit 30c638d | Passed |
| Seeds 4000 to 4599 and every scenario, with an uncommitted change that forces what small clusters rarely do: a tombstone tree with a fan-out of 1, half of all heartbeats deferred, and no growth limit for the patches of a backfill | Passed |
| `go test -race ./internal/... ./client`, commit effd233 | Passed |
| 32 fuzz targets, 20 s each | No failing input. `FuzzDecodeEnvelope` once ended with `context deadline exceeded` from the fuzzing engine at its time limit. Minimizing new inputs left `segment.FuzzText` 4 executions; with `-fuzzminimizetime 1x` it made 89,834. Nine targets ran again that way. |
| Pairs of 6 or more equal or similar lines | Of the 200 longest of 215, nearly all are imports and declarations. The others are test setup or a few lines around different logic. |
| The systemd unit | `systemd-analyze verify` (252) accepts it. `@system-service` has each system call that `strace` saw in the demo and an export. |
| Grafana and `logcli` | Still untried: neither Debian 12 nor the conda-forge packages at hand have them. |

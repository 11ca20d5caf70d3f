# What our libraries, protocols and kernel require

Tests against our own simulated disk and network cannot find a wrong belief about the real ones. So the code at commit 065a392 was read against these sources:

- etcd raft v3.7.0: `doc.go`, `rawnode.go`, `raft.go`, `read_only.go`, `storage.go`
- Pebble v2.1.7: `db.go`, `ingest.go`, `event.go`, `vfs/`
- gRPC: `doc/PROTOCOL-HTTP2.md`, `doc/compression.md`; OTLP: `docs/specification.md` at 0373fe8
- Go 1.26.8: `net/dial.go`, `net/http/server.go`, `h2_bundle.go`
- Linux: `fsync(2)`, `open(2)`, `net/mptcp/protocol.c` and patches to it, and experiments on ext4 under kernel 7.3

## Mismatches

Each test failed before its fix, except that the GOAWAY test calls a method that the fix added.

| Fact | Consequence | Fix | Test |
|---|---|---|---|
| Go listens with Multipath TCP by default. On such a socket `TCP_INFO` describes the first subflow, and `SO_LINGER` 0 resets only since kernel commit f14d6e9c3678 (2026) | For a client that asks for it, queued records could leave after their erasure had completed. That follows from the source; we saw only that the listener accepted it | Listeners decline it | `TestListenerDeclinesMultipathTCP` |
| A failed fsync leaves its pages cached and clean | Stopping the node is not enough: the restarted process reads them, and its fsync succeeds. See below | The tombstone journal and the log evict clean pages before recovery | `TestOpenReadsJournalFromDisk`, `TestOpenReadsLogFromDisk` |
| net/http follows a 301, 302 or 303 with a GET | Behind a login proxy, `Deliver` succeeded, so a `Buffer` would delete the batch, and `FileErasure` succeeded without filing | The client follows no redirect; an HTML 200 is no acknowledgement | `TestLoginPageIsNoAcknowledgement` |
| `O_DIRECT` may need more than 4 KiB of alignment, which only the write reveals | On a device with 16 KiB sectors no node started. After the fix the demo passes there | `EINVAL` turns direct I/O off for the file | `TestAppendSucceedsIfDirectWriteIsRefused` |
| net/http reads an unread body before it sends the answer | A stalled client without a token kept its connection for ever | `ReadTimeout` | `TestRefusedRequestWithStalledBodyIsAnswered` |
| A gRPC server should send GOAWAY before it closes | A stopping node cut its requests in flight | The same 2 s of grace as HTTP | `TestGRPCShutdownAnswersRequestInFlight` |
| gRPC: a compressed flag without an encoding is `INTERNAL`; a supported encoding must be disclosed | `INVALID_ARGUMENT`; disclosed only in errors | As required | `TestGRPCCompressionRules` |
| OTLP: every error body is a `google.rpc.Status` | A joining node answered with the native JSON error | As required | `TestJoiningNodeAnswersOTLPWithStatusMessage` |
| OTLP: `Retry-After` may be a date | The client ignored it | Parsed | `TestRetryAfterAcceptsSecondsAndDate` |

### A failed fsync, then a restart

ext4 on a loop device over a sparse file on a full tmpfs fails the writes to new data blocks. The tombstone set held 10 erasures, and the fsync of 20,000 more failed. Then the fault was removed.

| | Before | After |
|---|---|---|
| Restart | Opens at sequence 20,010 | Refuses to open, with an I/O error |
| Add 30,000 | Reported as durable | |
| After a remount | Sequence 10 | Sequence 10 |

We expected the fixed code to read zeros and open at 10. ext4 answers `EIO` until the remount, which also fails closed.

## Obligations that are met

| Source | Obligation | How |
|---|---|---|
| raft | Messages to one storage thread run in order, and their responses follow the write | One queue and goroutine for each. A response without a write still waits behind earlier tasks |
| raft | Sync on new entries, term or vote; a commit index alone need not be | `Log.Append` |
| raft | An entry replaces all later ones; the stored commit index is within the log | Entries and state are one atomic batch; a batch that is split at a boundary lowers its commit index |
| raft | The ABA problem of asynchronous appends | Every `MsgStorageAppendResp` is stepped unchanged; only acknowledgements to peers are merged |
| raft | Call `ApplyConfChange` for each committed change; a second pending change becomes an empty entry | `dispatchApply`; `Reconcile` is repeated |
| raft | `ReportSnapshot` after each `MsgSnap`; a snapshot must list its receiver | `sendSnapshot`. It edits a clone: `MemoryStorage.Snapshot` copies |
| raft | A snapshot is durable and applied before later entries | `Restore` is queued before the response is stepped |
| raft | `ReadIndex` can be lost, and a single voter answers it before it has committed in its term | Repeated every 10 ticks; waits for `firstIndex` |
| raft | Proposals are dropped during a leader transfer | They wait in `flushProposals` |
| raft | An ID is never used again | It is an epoch or a node ID; a heartbeat beyond the log is `ErrLogLost` |
| Pebble | `NoSync` writes may be lost | The control log is compacted after `LogData(nil, Sync)`, a partition log after a `Sync` commit. A lost expiry is repeated |
| Pebble | The caller syncs the tables for `Ingest` | The table writer's `Close` does |
| Pebble | `Fatalf` must not return; corruption and failed commits reach it | `keystore` stops the node |
| Pebble | Deleted bytes stay for an unbounded time; values are valid until `Close` | Only digests are stored; values are cloned. The tombstone set uses only Pebble's `vfs` |
| Linux | `sync_file_range` gives no durability, and may report a write error in place of the fsync | Drafts end with `fdatasync`; the error is returned by the write |
| Linux | Creation, rename and removal need a directory fsync; `O_DIRECT` needs `fdatasync` for the size | Done, and repeated at open for what a killed process left |
| Linux | Punching frees only whole blocks; `fallocate` may be unsupported | We call neither. A scrub writes zeros; Pebble ignores a failed preallocation |
| Linux | A failed fsync of a scrub | The node stops, and the redo log writes the bytes again |
| Linux | `SIOCOUTQ` counts unacknowledged bytes, and keeps its value after a reset | `readSendQueueBytes` |
| gRPC | 415 for other content types, trailers-only errors, percent-encoded messages, unpadded `-bin` values | `serveGRPC` |
| OTLP | Limits apply after decompression; `RESOURCE_EXHAUSTED` has no `RetryInfo`; transient faults are 503 or `UNAVAILABLE`; empty requests succeed; `partial_success` is unset on success | `internal/ingest` |

### Libraries that later code relies on

These were read against jsonlite v1.5.5, x/net v0.61.0 and `crypto/tls` of Go 1.26.8. None was a mismatch.

| Source | Fact | How |
|---|---|---|
| jsonlite | `Parse` recurses into arrays without a bound; its iterator skips values with a counter | Log lines use the iterator. The audit of exports calls `json.Valid` first, which stops at 10,000 levels. |
| http2 | The framer leaves the range of a setting and a truncated header list to its caller, and returns stream errors from `ReadFrame` | `applySetting` calls `Valid`, `newStream` tests `Truncated`, and `receiveFrame` resets only that stream. |
| crypto/tls | A TLS 1.3 server resumes only with `psk_dhe_ke`, has early data only over QUIC, and refuses tickets after 7 days | `ShareSessionTickets` relies on all three. |

## The standby and the repair of databases

Read against raft v3.7.0 (`raft.go`, `log.go`, `tracker/`) and Pebble v2.1.7 (`open.go`, `event.go`, `file_cache.go`, `options.go`). There was one mismatch.

| Source | Fact | How |
|---|---|---|
| raft | Entries are compared by index and term only. A replica keeps the first form that it got, and its data counts only toward local byte limits | A reduced entry and a whole one are interchangeable. `checkAppend` compares terms too |
| raft | A follower commits through the lesser of the message's commit index and its last entry | `releaseEntries` may send the leader's index. An entry is reduced only after its commit, so no reduced entry is ever uncommitted |
| raft | `Next` advances when an append is emitted, `Match` only with an acknowledgement | Held entries count toward no quorum, and `MinActiveMatch` keeps them in the log |
| raft | In-flight appends end at 512 messages or 8 MiB, counted whole. Then only empty appends follow, to detect a loss | That bounds `held`. `holdAppend` swallows the empty ones, but the next release or `MaxDelay` reveals a loss |
| raft | A rejection, `ReportUnreachable` or a snapshot leaves `StateReplicate`; a transfer waits until `Match` is the last index | `updateStandby` sends everything whole in the same pass of the loop |
| raft | Heartbeats carry the commit index up to `Match`, and serve `ReadIndex` and `CheckQuorum` | They are never held |
| Pebble | **A second `Open` in one process fails without an errno** | `isDamageAtOpen` took that for damage, and reset the intact database. No caller is known to open twice. Fixed: `TestDatabaseThatIsOpenIsNotReset` |
| Pebble | A table of the wrong size is no corruption error at `Open`; a failed `stat` keeps its errno | `isDamageAtOpen` excludes the other causes |
| Pebble | An unclean end is tolerated in the last log only, whether or not an `OPTIONS` file exists. That file is only checked for compatibility | `prepareDirectory` may delete it. The owner compares the end with its own log |
| Pebble | `DataCorruption` is called for a block and for the opening of a table, on the reading goroutine | `recordCorruption` delays only that reader |
| Pebble | A damaged blob file panics in `reportCorruption` when it is opened | Value separation is off, so there is none. It must stay off |
| Pebble | `Open` waits for the flush of the replayed logs | It is not repeated as a reset while the disk is full |

## How a request can end

A Collector once logged `Exporting failed. Rejecting data` against `unaryhttp`, and the rest of the line was lost. We suspected a permanent gRPC code. But in exporterhelper v0.165.0 that line is the error of the *enqueue*, and a failed export behind a queue logs `Dropping data`. A pause of 30 s at 120,000 records/s reproduced it 9 times, each with `sending queue is full`. The Collector's own sender retried, and the counts were exact.

The review, against grpc-go v1.85.0 (`http2ErrConvTab`, `handleGoAway`) and `shouldRetry` of the Collector, still found two permanent codes.

| Event | On the wire | gRPC code | Retried |
|---|---|---|---|
| Overload, no leader, a slow or broken upload | Trailers, then `RST_STREAM` `NO_ERROR` if the body is unfinished | `UNAVAILABLE`; the reset comes too late to count | yes |
| 256 handlers run; a stream after `GOAWAY` | `REFUSED_STREAM` | `UNAVAILABLE` | yes |
| Shutdown, idle timeout | `GOAWAY` `NO_ERROR` | `UNAVAILABLE` for later streams | yes |
| A kill, the end of the 2 s of grace, a write timeout, a connection error | The connection closes | `UNAVAILABLE` | yes |
| A pause | Nothing | `DEADLINE_EXCEEDED` | yes |
| **A handler panics; the send window stays closed for 30 s** | Was `INTERNAL_ERROR`, is `CANCEL` | Was `INTERNAL`, is `CANCELLED` | now yes |
| Invalid headers or more than 64 KiB of them; data after the end of a stream | `PROTOCOL_ERROR`, `STREAM_CLOSED` | `INTERNAL` | no: the client's fault |
| `leanhttp`: a timeout of the head, a panic, shutdown | The connection closes. It writes no status of its own | | yes |

| One run on three cores | Failed attempts | Stored |
|---|---|---|
| `BenchmarkCollectorsThroughFaults`: six Collectors, gRPC and HTTP; a stop, a kill, a pause of 35 s, a loss of quorum, overload | About 4,900, all retried | Exactly the 4,195,000 records |
| grpc-java 1.41 on Netty, 400 callers on one connection; pauses, overload and a restart | 3,219 `UNAVAILABLE`, 359 `DEADLINE_EXCEEDED` | Exactly the 3,390,600 records |

h2spec 2.2.1 passes 134 of 145 cases. The 11 others send frames on closed streams, a falling stream ID, a stream that depends on itself, connection headers, no `:scheme` or a wrong `content-length`. No conforming client does, and the length prefix of gRPC guards the body.

### What a logged gzip body can hide

Names, comments, extra fields, further members, trailing bytes, unknown or overridden fields and rejected records already made the leader log rows instead, and JSON is never logged as it came. The six fixed bytes of the header (time, extra flags, system) and the reserved flags did reach the log, where neither the matcher nor `inspect` reads them. They are now zeroed or refused. A sender can still encode bits in the padding and the choice of codes of the deflate stream; those last until the log file is deleted, at the latest with the next erasure.

## Suspicions that were wrong

- net/http resets a stream beyond `MaxConcurrentStreams` with `PROTOCOL_ERROR`, which a sender does not retry. 1,000 grpc-go callers on one connection, with early refusals and cancellations, made 128,000 calls and got only `OK`, `UNAVAILABLE` and `DEADLINE_EXCEEDED`.
- A failed directory fsync [stops the node](../bugs/directory-fsync.md).

## Deviations that stay

| Deviation | Why |
|---|---|
| `MemoryStorage` holds entries before they are durable, and `Compact` reports its index as applied while `Apply` may still run | Raft keeps its own unstable copy until the response, and configuration changes are applied at dispatch |
| `grpc-timeout` is not read | The client's reset cancels the request, and the body and the append have their own timeouts |
| A 400 has no `BadRequest` detail; a 404 or 405 under `/v1/` has the native JSON body | Senders act on the status alone |
| The sender does not refuse a batch above 64 MiB itself | The 413 has the same effect |
| An export syncs its source file through a new descriptor, which may miss a write error | Its blocks have checksums, so the read fails |
| The log writes its last partial block again | As with the page cache, this assumes that a power loss leaves each sector old or new |

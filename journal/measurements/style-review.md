# The code beside its reference codebases

At e9dc277 a model compared the code with etcd raft, Pebble, Prometheus, VictoriaLogs and TigerBeetle, and found eight differences worth closing. This is their state after regrouping, by another model's reading of the code.

| Topic | State | Commit |
|---|---|---|
| One concept a type | `store.Store` is a [set and a chain](../decisions/segment-sets.md), with 6 fields instead of 39. **Open:** `partition.replica` has grown from 70 methods to 101. Its lock order is stated now, and 30 functions in 8 packages that require a lock have gained the suffix `Locked`. | dd73f82, 8807d4c |
| Protocols without I/O | Every consumer implements `replicaset.Consumer`, whose `AddToReport` changes no state. Queries, erasure, discovery and storage import `partitionrpc` instead of `partition`. **Open:** `partition` still mixes timers, calls and files, and is tested by the simulation instead of by scripts. | 3f84d03 |
| Versions | No cluster version; see below. | |
| Types | Rounds, windows, layout versions, segments and services have types. **Open:** offsets, sequences and Raft indexes; see below. | |
| Tests | `.ci/race` runs the race detector. | |
| Logic once | `platform.Backoff` replaces 12 doubling loops, `control.GetJSON`, `ScanJSON` and `SetJSON` the copies in 5 packages, and `platform.RunConcurrently` two loops. Eight formats append their checksum with `codec.AppendChecksum`. Streams fail over through the `fanOut` of queries. | 6675d09, 41e05a4, a3c861e |
| Names | `answer` is `response`, `reply` or `outcome` in the identifiers of every package but the load tools and the process and simulation tests. `isRemembered` is `isDeduplicated`. A witness is only a node that detects a rollback; a dictionary entry has a first use. The manual still says "answer". `store` and `storage`, and `control` and `controller`, stay: their layers tell them apart. | e1793f9 |
| Layout | `internal/` has a directory for each layer, which a test enforces. | |

## Why there is no cluster version

A ratchet lets old and new nodes run together until an operator commits the new version. It needs a writer for each old format, and tests of every mixture. An upgrade here is a full stop, and two checks give the same safety:

- The handshake refuses another peer protocol, so no old node receives a new entry, command or segment.
- The first start writes version 2 of the generation file, which the old binary refuses, so it opens no directory that may hold a new format.

The price is the stop, during which senders buffer, and no downgrade. A release that changes any format must raise both numbers. A ratchet becomes necessary with the first rolling upgrade.

## Why offsets have no type yet

About 400 declarations in 150 files hold an offset or a sequence as `uint64`, across the codecs of every layer. Converting them while the hot paths were being rewritten would have conflicted with all of that work. The conversion from a Raft index, the likeliest mistake, stood in three places and is now only `partitionrpc.ComputeOffset`.

## Libraries that were not taken

These were rejected by reasoning.

| For | Library | Why not |
|---|---|---|
| Backoff | `cenkalti/backoff` | Its jitter does not come from `crypto/rand`, which the simulation seeds. Ours is 30 lines. |
| The LRU in `segment/cache.go` | `hashicorp/golang-lru` | It counts entries. Ours counts bytes, and drops all entries of a file at once. |
| The parallel loop | `errgroup` | It starts a goroutine for each index, also for the single run of most lookups. Rounds use it, since they need its cancellation. |

The files that are replaced whole still have three framings: the envelope of `codec`, and those of the store and the revocation cache. Version 1 has released the last two.

## Duplicates and dead code

A search for runs of six similar lines found 362 pairs, nearly all import blocks and declarations of the same shape. Outside imports, the only identical run of seven lines is the setup of two tests. The twins above were shorter, and were found by searching for their idioms. `deadcode -test ./...` finds nothing. Without `-test` it finds the public client, test support, and three functions of `verify` that the simulation and the process tests call.

| Deleted path | Replaced by | Commit |
|---|---|---|
| The group index of a store | The [locator](../decisions/locator.md) | dd73f82, 134aa9d |
| The reader of erasure files in the command | The reader on the node | c69a235 |
| The forms of distinctive values | An index of every token | ff3e069 |
| Shared log entries | Nothing; they gained too little | 276121c |
| The histogram of the console | One chart for counts and values | b4fc77b |

Merges within a partition stay, because rows remain there while rounds fail. `count_version1.go` reads released segments.

## Switches

`DirectRouting`, `Gzip`, `OmitIngestID`, `AllowPartial`, `AllowNewKey`, `Literal`, `IgnoreOtherColumns`, `Dev`, `storage_copies: 3`, `exempt_keys` and `other_party_keys` each state their gain, their reason and their journal entry where they are declared. The other Boolean flags select an action or an output.

## Parsers

The decoding functions that are new since e9dc277 were listed, and compared with the coverage of the seeds of all fuzz tests. Four parsers were not reached, and have the tests in bold.

| Input | Parser | Fuzz test |
|---|---|---|
| From clients | HTTP/1.1 requests; HTTP/2 frames; deflate and gzip | `leanhttp.FuzzParse`; `unaryhttp.FuzzFrames`; `inflate.FuzzDecodeStream`, `FuzzAppendGzip` |
| | Numbers and bytes as JavaScript writes them | `otlp.FuzzConvertJSON`, with **new seeds** |
| | SQL, tables, objects, wrappers, escapes and tokens in text | `subject.FuzzText`, `FuzzTokenRuns` |
| | Erasure files | `erasurefile.FuzzReadFile` |
| | LogQL stages; JSON and logfmt lines; filter operands and paths | `loki.FuzzParseQuery`; `query.FuzzLineFields`; **`FuzzCompileFilter`** |
| From peers | Groups of appends; joins; slices; discovery frames | `partition.FuzzGroupMessages`; `regroup.FuzzJoinMessages`; `segment.FuzzSliceReader`; `discovery.FuzzDecodeFrame` |
| | Shard lists; statistics; owners of rows; link deltas | `query.FuzzShardList`; `FuzzDecodeResponse`; `record.FuzzDecodeBatch`; `tombstone.FuzzDecodeLinkDelta` |
| From disk | Segment version 2; salvage; locator runs; shard names | `segment.FuzzFile`, `FuzzCountBlock`; `FuzzSalvage`; `locator.FuzzRun`; `shard.FuzzParseShardID` |
| | Idempotency chunks and runs; link files | `idempotency.FuzzDecodeChunk`, **`FuzzRunFile`**; **`tombstone.FuzzLinkFile`** |
| | Windows; the stored map; ledger backups | `catalog.FuzzDecodeWindow`; `membership.FuzzStoredMap`; `backup.FuzzReader` |

The verification file, JSON values and URL parameters have no test of their own: the standard library decodes them.

All 54 fuzz tests ran for at least 15 s on one core, from 1,700 to 630,000 inputs each. `otlp.FuzzParse` and `subject.FuzzText` spent that on their corpus, and got 70 s more. One found a defect: a malformed shard list decoded to the index 2³² − 1, which the encoder cannot write. No layout has that index, and the list now ends there.

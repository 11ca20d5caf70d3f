# Caveats, warnings and safety options

A model listed the caveats of the README and `docs/`, every `Warn` call and every Boolean flag. An item is a fault if, under default settings, it stands for a wrong result, a loss or a leak, or for a block that no operator can end. A name with hyphens is a scenario of `test/simulation`.

## Faults

| Item | Effect | Fix | Test | Seen without the fix |
|---|---|---|---|---|
| Most clocks are ahead at a start, or were behind | Retention deleted records early. | [Retention counts uptime](#the-clock-of-retention). | `wrong-clock`, `TestUptimeExcludesAnOutageAndReachesANewNode` | A record with one copy left |
| `log/` and `idempotency/` are both lost | An empty log voted. | [The generation file records the end of each log](#lost-files). | `missing-log-and-idempotency-directories` | A record with one copy left |
| Damage to the last batch of a log looks like a torn tail, and the loss of its last file like an older log | A log that lacked acknowledged entries voted. | The same | `TestLossOfTheSyncedEndIsCorruption` | It was documented. |
| Not documented: Pebble opens without its newest file | A leader stored retries again. | A replica compares its table with its snapshot. | `missing-idempotency-file` | A retry with a new position |
| The redo log of an interrupted scrub is lost | A store acknowledged an erasure with erased rows on its disk. | [The file always exists](#a-lost-redo-log). | `TestLostRedoLogBlocksTheErasure` | Erased rows after 12 of 400 power losses |
| No recovery without a log replica | Erasures and the slots of the partition were blocked for ever. | [A new log starts where storage ends](#a-log-without-a-survivor). | `lost-all-log-disks`, `lost-all-log-directories` | It was documented. |
| Not documented: both storage replicas lose their files | The partition was shown as healthy, `recover` was refused, and erasures were blocked for ever. | A replica reports that it needs its peer. | `lost-all-storage-directories` | 10 of 10 seeds blocked |
| A quarantine with 2 storage nodes | Erasures were blocked until a third joined. | [The new ID inherits the segments](#a-quarantine-without-a-spare-node). | `rollback-without-spare-storage` | It was documented. |
| With one join address, an empty controller forms a second cluster | That cluster accepted erasures, which it would complete with a receipt while the real nodes kept the records. | No erasure is accepted before the first placement. | `TestControllersOnEmptyDirectoriesAcceptNoErasure` | The test fails. |
| A flood peaked at 1,059 MiB | A node with 1 GiB would be killed. | [Budgets shrink near the limit](#memory-under-a-flood). | `TestBudgetShrinksWhileTheHeapIsNearItsLimit` | 878 MiB at most |
| A freshness probe took 30 s | A wrong figure | [The load tool leaves a silent node](#the-probe-of-30-seconds). | `TestCallLeavesADestroyedMachineAndWaitsForASlowOne`, `destroyed-machines` | 30 s more for one call |
| A Prometheus listing can miss `le` or `quantile` values | An incomplete answer without a sign | The key of a distinct row includes bounds and quantiles. | `TestDistinctKeepsEachLayoutOfBucketsAndQuantiles` | It was documented. |
| A dry run counts a record with two subjects twice | A wrong count | Each count excludes the earlier subjects. Above 64 matching subjects in a row, the limit on filters leaves an upper bound. | `TestDryRunCountsARecordWithTwoSubjectsOnce` | It was documented. |
| A receipt omits a downloaded export that was deleted | A copy that nobody pursues | See [export-speed.md](../decisions/export-speed.md). | | |

## Gaps in the tests

| Gap | Result |
|---|---|
| Recovery of the controllers with a second survivor, and the adoption of tombstones | No bug. `lost-controller-quorum` passed 10 seeds. `TestRecoveredLedgerAdoptsTombstonesAndRules` fails if adoption is removed. |
| No seed catches the removal of the admission floor (I7) | Store tests already failed for three deliberate breaks: no check on admission, no rise of the floor on acknowledgement, no cap by a copy in flight. Removing the floor at open passed the whole package. `TestOpenedStoreRefusesAStampBelowItsFloor` now fails for each of its two terms. The [third review](final-review.md#third-review) added tests that the two roles pass their floor to the store. |
| `TestTombstoneCheckMakesNoRPC` allowed periodic methods without a cap | Each may be called 20 times a second, with one second of slack. One run made at most 4 calls, against a cap of 53 and 100 batches. |

## No faults

| Item | Why |
|---|---|
| A rollback is undetectable while every witness is down, for a copy under 250 ms old, and for all nodes together | No reachable machine holds the evidence. Waiting for every witness would keep a cluster down after a power cut. It takes a restore, which the manual forbids. |
| What a log received in its last 250 ms is deleted | Not detected, and no kill, pause, partition or power loss causes it. [It stays an assumption](final-review.md#the-last-250-ms-of-a-log). |
| A dead disk blocks erasures; attestations are not checked; reads fail without controllers | These prevent wrong answers. |
| `recover` and `--recover-controllers` can lose batches, idempotency records, erasure requests, revocations and joins | An operator runs them after more disks were destroyed than the replication covers, and they name the loss. |
| Backups, proxies, phones, delivered files, blocks below the filesystem, no encryption at rest | Outside the process. The receipt does not claim them. |
| Records that name nobody, encoded values, text beyond the limits of the matcher | The definition of a match. A query on a subject key shows exactly that set. |
| A `reference` could name the person by something other than the request's values | The system cannot know such a name. |
| The holder of the secret and a directory can test a value against the tombstones | Dropping later arrivals needs exactly that test. |
| A batch without an ID, a time or a span ID is stored each time; JSON and protobuf forms differ | Two equal log lines may be two events. Merging them would lose one. |
| After a 503 a batch may be stored, and its drops counted | The outcome is declared unknown, and a retry finds it. |
| Paging is no snapshot; nodes differ by seconds; an export can hold later records | Each record is still read once, within the promised time. |
| Listings without a start cover 24 hours; the first of duplicate keys counts in a filter; Jaeger tags omit event attributes; the other differences from Prometheus and Loki | Definitions of the query. Erasure matching depends on none of them. |
| Truncated Prometheus listings, the waterfall of 5,000 spans | The answer says so. |
| Exports and tokens expire by one wall clock; an export fails with its holder | An export can be made again. Token expiry by the wall clock is what TLS and JWT do, and revocation needs no clock. |
| A revocation does not reach a node that is cut off | Such a node cannot read or erase. It can only ingest. |
| The Collector discards a batch on 401, 409 and 413, and gives up after 5 minutes | Another product, and no batch was acknowledged. The supplied configuration retries without a limit. |
| Mixed versions, Grafana and systemd are untested | An unknown format is refused. |
| `--allow-partial`, `--dev`, `--literal`, `--ignore-other-columns`, `--allow-new-key`, `--disk-destroyed` | Each is off by default, and off is the safe setting. |
| Warnings about heartbeats, cuts, snapshots, slot moves, placement, store tasks, fetching tombstones, compaction and the group index | The step is retried, and no watermark rises meanwhile. |
| Warnings about the revocation cache, the stored peers or key, a tombstone run, the previous certificate, a heap without a limit | Each is fetched or derived again, or costs a restart at most. |

## The clock of retention

| Option | Result |
|---|---|
| The median of wall clocks, with a stored limit on its rise | To catch up after an outage it must run faster than time, by a tenth before. Wrong clocks would then still shorten 30 days to 27. |
| Each store ages its own segments | A rebuilt replica starts at 0, so records stay up to twice as long. |
| Every node counts uptime, and peers take the maximum | A node that ran alone for 10 days and returns later ages the newest records by 10 days. So does the merging of a group of new nodes that asked only each other. |
| The controller leader counts uptime | Chosen. Expiry uses the confirmed value and an arrival its extrapolation. It adds 8 bytes to a write and a field to a message that exist already, and removes an RPC. |

The first three were rejected by reasoning. The price is that an outage of the controllers extends retention by its length.

## Lost files

A marker of the bootstrap in the identity would have closed one case. The durable end of each log closes all of them, and costs no fsync, because the generation file is written 4 times a second anyway. The marker in the idempotency table stays for the first 250 ms of a log.

`missing-other-directories` removes `tombstones/`, `exports/`, `storage/`, `control/state/` and `control/wal/` in turn. It passed before the change too. A missing `identity` or generation file stops the start.

## A lost redo log

This was first kept as an assumption. An experiment cut the power before the fsync of a patched segment, kept 30% of its unsynced sectors and deleted `redo`. In 12 of 400 states the store then raised its watermark with erased rows on disk. A sweep trusts the subject index, which can be patched while the page is not.

| Option | Result |
|---|---|
| A dirty flag in each patched segment | Three fsyncs for each segment instead of one |
| A second file that marks a scrub in progress | Two more directory fsyncs for each batch, and the loss of both files is undetected. |
| After a start, sweep without the index | Reads the whole store. |
| `redo` always exists, without patches between scrubs | Chosen. A missing file is handled like a damaged one. |

The first three were rejected by reasoning. The chosen one costs a write of 9 bytes and its fsync for each batch of patches, which was not timed. Losing an idle `redo` also causes a repair of the whole store, and so does a directory written before 3571c52; the fixture was written again.

## A log without a survivor

`recover` gives up all log replicas, and the planner registers a seed once a collector is free. With 3 collectors none is free until it has deleted its failed replica, so one step was not enough. The new log starts at the lowest offset of the active storage replicas. The highest would declare a smaller loss, but if that replica were lost next, its peer could never cross the gap.

Segments hold no ingest IDs, so the idempotency records cannot be rebuilt. The answer says that they are lost, and the history check excuses a repeated batch only for a recovery that says so. Both scenarios passed 15 seeds.

## A quarantine without a spare node

Wiping with one other copy would have been two lines, but it gives up the second copy of every old record (I4, I5). A rolled-back store is a valid prefix with true stamps; only Raft state is dangerous. So the node keeps `storage/`, and one commit retires its old ID and registers the replicas for the new one. The scenario passed 15 seeds.

## Memory under a flood

A heap profile near a peak of 878 MiB had 242 MB of request bodies, 218 MB of received log entries and 227 MB of builders. Each was within its own budget, but the sum was above the Go limit of 614 MiB. Smaller budgets would also throttle nodes that have the memory. Instead, while the live heap is above four fifths of the limit, the request budget is a quarter, that of unbuilt records a half, and no leader takes a batch above 16 MiB.

`go test ./test -v -run TestIngestFloods -flood.duration 5s -flood.clients 60`, both versions side by side, at a load average near 80 on 14 shared cores:

| | Peak, MiB | Accepted bodies of 4 MB | Accepted highly compressed bodies |
|---|---|---|---|
| Before | 742, 784, 804 | 60, 56, 116 | 17, 25, 64 |
| After | 691, 701, 706 | 52, 57, 104 | 14, 28, 35 |

The 1,059 MiB did not recur in the runs before: they already had the [aliased Raft messages](../decisions/ingest-cpu.md), and the machine was slower. One of them failed because an upload of 66 MB was reset instead of answered. Three later runs with the change, at a load average near 50, peaked at 761, 741 and 714 MiB.

## The probe of 30 seconds

The load tool calls its nodes in turn, and gave each attempt 30 s. On the simulated network, a call on an open connection to a crashed host took 40.07 s instead of 10 s. The server does not wait: with each of 6 nodes crashed in turn, every other node answered a count within 10 s, in 10 seeds. The requests of the two runs on machines were not traced.

A shorter timeout would cancel slow queries, and hedging would add load to the measurement. So a call that has waited 2 s asks its node for `/healthz`, and leaves it after 2 s of silence.

## Checks after the fixes

Seeds 17 to 216 passed, and seeds 217 to 516 on commit 721f711. With an uncommitted overlay that runs the random transient faults during a scenario, 40 seeds each of the three `lost-all` scenarios and of `rollback-without-spare-storage` passed, with 235 recoveries. In a `tombline dev` cluster with a retention of 15 s, a record was present after 16 s and gone after 18 s.

The stricter check of logs has a cost outside the assumptions. A disk that loses fsynced data in a power cut now fails its logs instead of continuing with shorter ones, and if that hits most controllers at once, they stay quarantined.

## Second pass, after regrouping

A model reread the README and `docs/`, apart from the figures, and followed a privacy officer and an on-call engineer on a running cluster.

| Fault | Fix |
|---|---|
| A dry run on real SDK data said "23 records match" for a person whose erasure removed 155, with two other identifiers. The manual promised the records that an erasure would remove. | The command and the review say that the rest of the traces goes too. Counting it would need a discovery for each row. |
| `tombline dev` exited when it reopened a directory with an attested node. | It starts that node again, as a new one. |

These are new since the first pass. Each stays, because none follows from a kill, a pause, a network partition or the loss of one disk.

| Item | What it takes, and why it stays |
|---|---|
| Three cases of a [diverged replica](../../docs/operations/recovery.md#diverged-replicas) lose or misreport batches. | A restored disk while every witness is down. No running machine has the evidence. |
| After a recovery of the controllers, a node that only lost nodes knew blocks no erasure, and reads lack its partitions. | The loss of most controllers, and of every node that knew it. Nothing records that it exists. |
| An erasure that completes after a ledger restore says nothing about the old disks. | The loss of the cluster. The backup has no registry, and the operator has declared those disks gone. |
| A cluster without its ledger accepts an offline token of less than a day. | The loss of every disk and of each `SECRET_FILE.used`. It equals a first installation. |
| `links_lost`: an erasure can miss linked records. | The loss of every holder of a shard. The receipt says so. |

These follow from a definition, also on a healthy cluster.

| Item | Why it stays |
|---|---|
| A query can return linked records between the 202 and the completion, and the records of a late link for minutes. | They name nobody, and finding them is the work of the erasure. A late link does not exist before its record arrives. |
| A receipt omits a download that only a late link matches. | A receipt never changes. It says that late links can follow. |
| A driver's records in a rider's trace are removed unless `other_party_keys` names the key. | Only the operator knows such keys. The opposite default would leave the rider's addresses. |
| A key that ends a line also matches the first value of the next, as in a CSV header. | It removes a record only if that cell equals an erased ID. Without it, values that are wrapped onto the next line would stay. |
| A large trace with over 8 people may be kept or removed, and while storage lags that depends on uptimes. | Rows are regrouped before their trace is complete. |
| Keyed digests stay: of downloaded subjects, of the other identifiers of an erased trace, and in a locator run above 1 GiB. | Receipts need the first. The others belong to subjects that were not erased. |
| The removed count can be a lower bound or absent, and two concurrent erasures can both count a record. | The first is labelled. The second is true of each receipt, but a summary adds them. |
| Related identifiers come from attributes only, 100 a row. | The answer counts the omitted ones. |
| Percentiles err by 1.6%; a healthy scan over 5 s is partial with `allow_partial`. | The first is stated, and the second is marked in the answer. |

## Third pass

A model that wrote none of the code reread the manual, apart from the README, the figures and the formats.

| Item | Result |
|---|---|
| Storage replicas that expire apart; a marker that the locator lacks | [Fixed](../decisions/simulation.md#copies-that-discovery-does-not-read) |
| A numeric ID in a pydantic error, an HTML column or a quoted shell command | [Fixed](../decisions/values-near-keys.md#a-second-sample). Pickle and Perl's `bless` stay, and the manual now names them. |
| A starting node refused or reset a connection when it had joined | Fixed: one listener serves both phases. |
| A receipt omitted a download whose rows were regrouped before their link arrived | [Fixed](../decisions/downloaded-traces.md). It took a root span that is later than `regroup_delay`, a part with the children but no record that names the person, and an erasure after the export has ended. Reproduced on three processes: the erasure removed both spans, and its receipt listed no download. |

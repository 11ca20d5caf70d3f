# The independent check of cluster version 3

Finder: a model that wrote none of the code. It ran the unchanged programs of 0e8c62f2 as real processes, on 8 cores of a 32-core machine whose load average was 36 to 65.

No acknowledged record was lost or stored twice, and no read returned an erased one. There were three [alarms](#alarms). One shows that `inspect` can report a false match on a running node. No run was repeated.

## Method

Each node had its own network namespace and one of three zones, and its own ext4 image in runs with disk faults. A power loss shut that filesystem down without a flush. Regrouping ran every 2 s, and `repair_delay` was 15 s. Four clients ran together:

| Client | Sends | Checks |
|---|---|---|
| The history checker of earlier independent checks | All signals as JSON and protobuf over HTTP and gRPC, retries, conflicts, late links, shared traces, erasures, exports | For each read, the records that must, may and must not appear; retry responses, receipts, drop counts, and `inspect` of every disk after completions |
| Scripted cases, written for this check | For each rider: an own trace with a driver and another rider, a mention, a vetoed mention, a comparison, a shared trace, and an identity in a dropped service. After the completion: replays, later arrivals, and late links that are plain, vetoed and shared. One case in 15 adds an alias before or after its erasure. | One expected outcome for each record, through search, count, Loki, Jaeger and exports; `removed_record_count`, `kept_shared_trace_count`, receipts, 410 for withdrawn parts, `inspect`, and no subject in logs, metrics or receipts |
| `tombline-load verify` | Its usual load, with aliases in four runs | Its rules |
| `tombline-load services` | 5,000 records/s in fault runs, 15,000 in upgrades | Exact counts once spill and compaction have drained |

The run with a short retention had only the first and the third. "Records" and "Erasures" below count the first three clients.

## Fault runs

Two faults could overlap. They were kills, stops, repeated restarts, pauses, stutter, cuts of a node, a pair, a zone or half the cluster, one-way cuts, flapping links, packet loss, power loss of some or all nodes, destroyed disks (also beside a kill), a restored snapshot, slow, frozen and full disks, a drain, added partitions and rule changes. They lasted 1 to 20 s, within a period of 140 to 150 s.

| Nodes | Variant | Faults | Records | Erasures | Records of `services` | Alarms |
|---|---|---|---|---|---|---|
| 6 | Combined roles | 19 | 174,975 | 459 | 823,867, exact | A slow completion |
| 11 | Separate roles; aliases after their erasures | 20 | 169,512 | 464 | 830,727, exact | None |
| 5 | `retention` 70 s, `link_horizon` 40 s | 27 | 180,824 | 456 | | An index match of `inspect` |

## Upgrades from 0.4.0

Each run upgraded just over half of the nodes, took those back to 0.4.0, upgraded all, and finalized. `safe-to-stop` preceded each restart. `finalize-upgrade` got 409 halfway in each run.

| Nodes | Nodes ended by | Restarts | Erasures open at the finalization | Records | Erasures | Records of `services` | Alarms |
|---|---|---|---|---|---|---|---|
| 5 | SIGTERM | 11 | 379 | 116,438 | 306 | 2,081,459, exact | None |
| 5 | SIGKILL or power loss | 11 | 230 | 136,190 | 360 | 2,398,782, exact | An audit during a backfill |
| 9, separate roles | SIGTERM or SIGKILL | 19 | 257 | 139,933 | 381 | 2,518,185, exact | None |

Every erasure completed. In the first run a node restarted every 8 s, and none completed between the first restart and the finalization. The other two therefore paused for one erasure: it took 30 and 25 s in the mixed cluster, and 25 and 20 s after the rollback. The pauses moved their finalization to the end of the load, so only the first run finalized well within it.

Over all six runs, the two independent checkers compared 45,316 reads, and the first 458 whole export revisions. All 445 scripted cases finished. `inspect` gave a result 411 times, and exited with 2 six times; five of those were during a power loss, wipe or drain of that node, and the sixth was not examined.

## Alarms

| Alarm | Examination | Verdict |
|---|---|---|
| After the completion of 89 subjects, `inspect` of a running node for 416 values exited with 1: `index_count` 1 in one shard segment, and no record. The other four nodes were clean. | The segment had expired before it could be examined, and the final audit was clean. Segments of running nodes were then copied during patches, and inspected for 400 values that nobody had sent. Of 21 copies from the middle of a patch, 2 gave the same report, and 9 exited with 2 because a copy stays half written. All 18 from before or after a patch were clean. | `inspect` can report a false match on a running node. The likely cause is that `visitSegment` tests each value against the Bloom filter of a half-patched page. That fits the alarm, but does not prove its cause. Not fixed. |
| Four erasures completed over 45 s after the last fault, which is the limit of the checker; the two that it printed at 45.6 s. | Overlapping faults had left a backlog: 186 erasures of that client completed within the same 10 s. The reported blockers went from catching up to scrubbing and discovery, and all completed. | No promise has that limit. The host was busy, but no run separates its share from the backlog. |
| `inspect` found a record of an erased rider under an alias. | The alias was added after the completion. The audit started 0.2 s after that 200, and 26 s before `backfilled_version` reached the change. The final audit was clean. | An error of the scripted cases: the record is promised to be gone only after the backfill. |

## Controls

| Control | Result |
|---|---|
| The disks of all three nodes were rolled back by 8 s, which is beyond the fault model | The history checker reported 33 kinds of violation, among them missing records, erased records in reads and on disks, changed receipts and wrong counts. `verify` reported 531 violations. |
| In that run, the scripted cases also erased another subject and omitted a batch | They reported 14 kinds. |
| 13 kinds of mutation of the first upgrade's history | Each was detected. |
| `inspect` for records that must stay | It found them on at least two nodes in each run with scripted cases. |

## Not exercised

| Area | Promises |
|---|---|
| Scale | Production rates, millions of tombstones, large spills, exports of 10 million rows, six-hour replays, more than 11 nodes, separate machines |
| Time | Every latency bound but the 30 s until a record is queryable; real horizons of 12 hours; clock jumps; the expiry of exports, tokens and idempotency records; overdue late links |
| Ingest | Most malformed records and ID forms, the fidelity of every field, health checks, connection age, token limits, `ingest top`, fairness, size limits |
| Queries | Percentiles, most filters, key listings, value filters on bodies, and the compatible APIs beyond trace lookups, simple Loki queries and raw samples |
| Erasure | Dry runs, files, related identifiers, refused requests, `needs_operator`, attested disks and `links_lost_at` in receipts, value patterns, exemptions, most text forms of the matcher, exemplars, read barriers, the lack of a remote call in the tombstone check |
| Exports | The reset of a download in progress, ranges, damaged parts, every Parquet field, the `export` command |
| Recovery | Damaged or missing files, weekly verification, diverged replicas, the loss of two disks and `recover`, the recovery of controllers, the machine check, the return of an attested disk, ledger backups |
| Upgrades | Releases before 0.4.0, the exit of 0.4.0 after the finalization, a long upgrade scan, network faults during an upgrade |
| Operation | Changes of settings, placement rules, handovers from slow collectors, health states during faults, alerts, the chart, scopes and revocation, secret rotation, the audit log, the Go client's buffer, gateways, the console |

# Fault tests on separate machines

The problem: a simulation has a model of the disk and the network, and the server's own tests share its assumptions. The promises also need a check on real kernels by something that knows only the API. `tombline-load verify` was written from the requirements, the docs, the public client and the output format of `inspect`, not by an author of the server. [docs/guarantees.md](../../docs/guarantees.md) lists its rules.

## Design of the checker

| Choice | Alternative | Why |
|---|---|---|
| Bounds for each record: must, may, must not be returned | A linearizability search | Reads may lag by 30 s and a failed request may take effect at any time. Records are immutable and erasure is one-way, so three instants for a batch and three for a subject decide every read. |
| Each recorder owns its subjects and its clock | One merged timeline | Clocks are skewed by hours on purpose. Recorders meet only through the list of erasures. |
| An audit derives the subjects from the references of completed erasures | Ship histories to the servers | Any machine can audit its disk at any moment. So each disk is audited as a power loss left it, before the node can scrub again. |
| Absence by sequence: read the head, wait, read the newest completed erasure, all while the node is down | Compare fault times with completion times | It needs no common clock. |
| Open-loop activities | A fixed set of workers | A paused node would soon hold every worker, and hide the fault from the history. |

Go's HTTP transport repeats a request that has an `Idempotency-Key` when a reused connection fails. That would be an arrival that the history lacks, so the recorder clears `GetBody`.

Drop counts are checked strictly: at most one count for each recorded attempt. I expected that to fail, because a node used to repeat a forwarded request after a leader failure. That had been changed before the first run.

## Setup

- 9 server VMs with 2 vCPUs and an 8 GiB data volume each, with TLS and tokens: 3 controllers, 7 collectors, 7 storage nodes, 8 partitions, `repair_delay: 30s`, `GOMEMLIMIT=750MiB`. The network is tunneled and the hosts are shared, so times are indicative.
- 2 client VMs. One ran `verify` throughout (40 batches, 8 reads, 1 erasure and 0.2 exports a second). The other ran `services` at 20,000 records/s with erasures, lookups and searches, and a series of 70 s `verify` runs. That is moderate load, not peak: the median server used 32 to 46% of its CPUs.
- A power loss kills the processes and drops unsynced writes. The machine is back at once, and the node starts within a few seconds.

## Result at commit e21940f

204 faults in 14.5 minutes gave **no violation**. No node exited or panicked by itself.

| Fault | Count |
|---|---|
| Power loss of one node | 49 |
| Power loss of all 9 nodes | 7 |
| Power loss of a group: all controllers, 4 collectors, both storage-only nodes | 3 |
| Pause of 2 to 4 s, 3 of them aimed at the controller leader | 25 |
| Symmetric partition of 2 to 6 s, and one of 40 s | 36 |
| One-way partition of 3 s | 13 |
| 25% packet loss on one node, or 5% with duplicates and reordering on all | 20 |
| Disk capped at 30 IOPS for 3 s | 7 |
| Disk filled to the last byte for 3 to 4 s | 17 |
| Clock moved by +5 h or -3 h, for 4 s or 100 s | 23 |
| Data directory replaced by a copy from 11 minutes earlier, once on a controller | 3 |
| Machine of a controller destroyed, replaced and attested | 1 |

Of the 48 power losses of a node that were followed by an audit, 35 hit a partition leader and 4 the controller leader. Two partitions were added during the last faults.

The 71 histories have 390,818 acknowledged records, 87,042 ingest attempts (15,240 without a definite answer), 755,588 returned records that were compared, 1,343 completed erasures, 2,622 whole export revisions, 46 absences and 54 disk audits. `services` stored and verified 18.1 million more records. The highest resident memory of a node since its last start was 248 MiB.

Waits of the long recording, as median / maximum in seconds. Ingest and query count only waits of 1 s or more, and ingest errs upwards by about 0.2 s.

| Phase | Faults | Ingest, for each partition | Query | Erasure completion |
|---|---|---|---|---|
| Power losses | 36 | 3.4 / 5.2 (69 waits) | 3.9 / 5.2 (9) | 3.2 / 8.7 |
| Pauses and partitions | 47 | 1.4 / 3.1 (46) | 1.4 / 4.5 (10) | 4.2 / 13.3 |
| Packet loss, slow and full disks, clocks | 60 | 2.0 / 2.6 (14) | none | 2.4 / 5.9 |
| Overlapping faults, one every 2.5 s | 46 | 1.4 / 4.3 (43) | 1.9 / 2.2 (3) | 4.0 / 13.8 |
| Old and lost disks, group failures | 15 | 1.6 / 6.2 (49) | 4.0 / 6.2 (7) | 10.8 / 60.4 |

- In the first phase every wait over 3 s followed a power loss of all nodes. After the loss of one node each partition took writes again within 3 s.
- The 60 s of completion are the time from the destruction of the machine to the attestation. Erasures stayed blocked while its replacement was already up.
- The restored controller was quarantined at once, wiped itself 7 s later, and rejoined after 8 s.
- `services` reported a longest `queryable` time of 30.3 s. Its lookups had the same maximum, which is its 30 s timeout for one attempt, so I attribute it to a poll that waited for the destroyed machine. No answer to either tool lacked a record 30 s after its 200.

## Result at commit 5fcdedb

Checked by someone who wrote neither the server nor the checker. The setup, the fault schedule and its seed are those of the run above, and the rules of `verify` are unchanged. It ran once: 204 faults in 14.1 minutes, with the same count of each kind as in the table above, gave **no violation** in 157,010 operations. No node exited or panicked by itself.

| Operation | Succeeded | Refused (4xx) | 503 | No answer |
|---|---|---|---|---|
| Ingest attempts | 74,492 | 5,826 | 11,454 | 3,433 |
| Search pages, counts and trace lookups | 12,264 | 2,622 | 534 | 593 |
| Erasure requests, retries and conflicts included | 3,347 | 728 | 206 | 133 |
| Erasure status, lists, drop counts and receipts | 17,782 | 259 | 406 | 523 |
| Export creation, status and deletion | 3,946 | 0 | 282 | 137 |
| Part downloads | 4,832 | 1,962 | 272 | 210 |
| Whole searches and whole export revisions, compared | 10,661 | 0 | 0 | 0 |
| Disk audits, controls, absences and the final read | 105 | 0 | 0 | 1 |

The workload provokes the refusals: conflicts, withdrawn parts, erased traces and early receipts.

The 70 histories have 438,590 acknowledged records, 861,846 returned records that were compared, 1,513 completed erasures, 3,036 whole export revisions, 44 absences and 53 disk audits. Each of the 7 control audits found the subjects that were not erased. `services` stored and verified 18.6 million more records. Of the 48 audited power losses, 34 hit a partition leader and 4 the controller leader. One of the 3 pauses aimed at the controller leader also paused a second controller. The median server used 33 to 43% of its CPUs, and the highest resident memory of a node since its last start was 347 MiB.

| Phase | Faults | Ingest, for each partition | Query | Erasure completion |
|---|---|---|---|---|
| Power losses | 36 | 3.7 / 5.1 (68 waits) | 4.5 / 5.4 (9) | 3.1 / 10.7 |
| Pauses and partitions | 47 | 1.5 / 4.2 (42) | 1.5 / 3.3 (17) | 4.4 / 11.1 |
| Packet loss, slow and full disks, clocks | 60 | 2.3 / 2.7 (12) | 1.0 / 1.0 (1) | 2.4 / 5.9 |
| Overlapping faults, one every 2.5 s | 46 | 1.4 / 4.3 (41) | 1.7 / 2.3 (8) | 4.4 / 12.7 |
| Old and lost disks, group failures | 15 | 1.5 / 6.4 (48) | 6.4 / 6.4 (4) | 2.6 / 57.6 |

- In the first phase every ingest wait over 3 s followed a power loss of all nodes. In the others such waits came with faults that overlapped or hit several nodes.
- The attestation came 57 s after the destruction of the machine, which is the longest completion.
- The restored controller was quarantined within 2 s and wiped itself 6 s later.
- `services` reported a longest `queryable` time of 31.2 s. Its rider lookups again peaked at their 30 s timeout, so the likely cause is the same as above; I did not trace that request. No answer to either tool lacked a record 30 s after its 200, but at least one probe saw its record only later.

## What the checker lacked

A third reader listed the promises afresh and compared them with the checker and the tests. No rule was loosened.

| Gap | Added |
|---|---|
| Every count grouped by a record attribute, so none used the count index | Counts by service, status and time bucket, with bounds for each bucket |
| No gRPC | Half the attempts of protobuf batches, so retries cross protocols and must get the same bytes |
| No rule change | Aliases that records use before they are rules. Each becomes a rule before the first erasure of its subjects, so every erasure bound applies unchanged. The other order would make a disk audit fail during the backfill, which is allowed. |
| `downloaded_exports` was not read | A receipt must list each export from which the recorder got the subject |
| "Machine B sees what machine A erased" | A count of the subject of the newest listed erasure, whoever filed it, must be 0 |
| The test named for "ingest continues without a controller quorum" sent no batch | `TestIngestContinuesWithoutAControllerQuorum` |

## Result at commit 2b279fa

It ran once: 192 faults in 13.1 minutes gave **one violation, of `liveness`**, in 137,242 operations. No other rule was violated. No node exited or panicked by itself, and no log or metric held a subject of `verify`. [The run at 520c4ad](#result-at-commit-520c4ad) checks the fixes.

### The violation

After a rule change, no new erasure completed for 386 s. Each stayed `blocked`, with a reason. One 70 s recorder reached its timeout of 5 minutes, while faults were still running. Both long `services` runs ended with the same timeout, so **their stored counts were not verified**. All erasures were completed 21 s after the last fault, and the long recorders then read everything back.

- For 213 s one node did not finish the backfill of its 3 replicas, about 800 MB. Its CPUs were saturated, its disk was filled twice, and it lost power 6 times.
- The next rule change restarted the scan at the oldest segment, so the newest ones did not reach even the older version. 060bb56 changes that order.
- The schedule then destroyed that machine, and the attestation came 45 s later. So the run does not show that backfill ending by itself.

Two more findings broke no rule. [backfill.md](../decisions/backfill.md) has their causes and fixes:

- **During a backfill most searches and counts take over 10 s.** In each of its minutes 27 to 96% of them timed out, against under 1% otherwise. So reads were checked much less in the second half. I did not trace the cause.
- A blocker kept the cause `disk_full` for about a minute after the space was freed. Two had `io_error` without an injected one, probably from the backfill error "segment was removed: file already closed".

### Schedule

The servers are as above, with `cut_interval: 250ms`. Nodes 0 to 2 have all roles, 3 and 4 all but controller, 5 and 6 are collectors, 7 and 8 storage nodes. Three client machines ran:

```sh
tombline-load verify --grpc-address ... --duration 1h --batch-rate 40 --read-rate 8 --erasure-rate 1 --export-rate 0.2
tombline-load verify --grpc-address ... --duration 1h --batch-rate 10 --subjects-per-alias 140  # an alias every 215 s
tombline-load verify --grpc-address ... --duration 70s                                          # repeatedly
tombline-load services --routing direct --rate 30000 --duration 740s --erasure-rate 0.5 --lookup-rate 2 --search-rate 0.3 --timeout 5m
tombline-load services --protocol grpc --rate 20000 --duration 740s --erasure-rate 0.25 --lookup-rate 1 --timeout 5m
```

The long recorders got SIGTERM after the last fault. After each failure of one node, a copy of its disk was audited against the erasures that were completed while it was down. Waits are median / maximum in seconds, as above.

| Phase | Ingest, for each partition | Query | Erasure completion |
|---|---|---|---|
| 150 s: a power loss every 4 s, 3 of them of all nodes | 3.4 / 4.8 (50 waits) | 1.6 / 4.7 (9) | 2.6 / 40 |
| 180 s: pauses and partitions of 2.5 to 5 s, 1 s apart | 1.6 / 12.1 (107) | 2.7 / 7.5 (41) | 55 / 95 |
| 125 s: packet loss, slow and full disks, clocks, 1 s apart | 2.1 / 3.9 (34) | 2.3 / 7.2 (14) | 4.6 / 386 |
| 115 s: overlapping faults, and 45 s of a closed loop with 128 batches in flight | 1.8 / 7.5 (52) | 2.4 / 13.2 (19) | 286 / 343 |
| 210 s: power loss of 3 groups and 4 times of all, 2 added partitions, a partition of 40 s, a destroyed machine | 4.5 / 8.6 (67) | 3.0 / 38.4 (30) | 124 / 225 |

During the second and third phase, node 3 was restored, 4 drained, 1 restored, 0 attested and started again, and 7 restored, each once the previous one was repaired. So these waits are not comparable with those of the earlier runs.

| Fault | Count |
|---|---|
| Power loss of one node, of a group, of all | 46, 3, 7 |
| SIGKILL during a merge or a copy | 7 |
| Pause, 10 of them of the controller leader | 22 |
| Symmetric, one-way partition | 36, 11 |
| Packet loss | 13 |
| Slow, full disk | 10, 18 |
| Clock moved by +5 h or -3 h | 13 |
| Directory replaced by a copy from 3 to 7 minutes earlier | 3 |
| Drain; return of an attested disk. Each left only an empty lock file. | 1, 1 |
| Machine of a controller destroyed, replaced and attested | 1 |

The 65 histories have 324,131 acknowledged records, 80,274 ingest attempts (31,838 over gRPC), 572,193 returned records that were compared, 2,481 counts by time bucket, 1,337 completed erasures, 4 rule changes, 1,078 whole export revisions, 48 absences, 54 disk audits and 7 controls. Merges wrote 6 GB. The closed loop stored and verified 10.1 million records at 161,000 a second. Its longest `queryable` time was 35.6 s, but no answer lacked a record 30 s after its 200. The highest resident memory was 775 MiB.

### `recover`

A second cluster had 8 one-core servers: 1 controller, 4 collectors and 3 storage nodes. Under load, two collectors lost their disks at once, and later two storage nodes. Five recoveries followed.

The raw history has 227 `missing_record` violations. With the exemptions of the simulation for what `recover` declared (1,620 of 6,097 ingest IDs may be lost, 63 may repeat, and drop counts and time buckets are not checked) it has none. Because the long `services` runs had failed, I then added 20 power losses at 35,000 records/s here, and `services` verified 3.2 million records. In all, this cluster had 28,056 operations, 35 disk audits and no other violation.

## What the checker still lacked

The promises were listed afresh once more, before the backfill was rewritten. No rule was loosened.

| Gap | Added |
|---|---|
| Every alias became a rule before its subjects were erased, so nothing checked that a rule change applies to earlier erasures | `--late-aliases`. For such a record, each bound takes both the erasure and the rule change. An audit includes the subject once an erasure that was filed after the change is completed. The alias also occurs as a nested path, in escaped text and as a marker. |
| A list from a deposed controller leader could lack the newest erasure | A list must begin with the newest known sequence, or a later one |
| No fault stopped only the controllers | In the `recover` cluster, a pause of the only controller for 20 s |

As a control, I built a server that ignores the subjects that a rule change adds. In 60 s the recorder with late aliases reported 89 `erased_record` violations, and 8 disk audits failed.

## Result at commit 520c4ad

It ran once: 212 faults and 7 rule changes in 13.0 minutes gave **no violation** in 180,091 operations. Both long `services` runs and the closed loop verified their stored counts, 43.7 million records in all. No node exited or panicked by itself, and no log or metric held a subject of `verify`.

The machines, commands, timeouts and phases are those of [the run at 2b279fa](#schedule), with these differences:

- One more recorder: `verify --batch-rate 10 --read-rate 2 --erasure-rate 0.25 --subjects-per-alias 80 --late-aliases`.
- **The seed of the earlier fault schedule had not been kept.** I took the nodes and times of the first phase, the leader pauses, the full disks, the clock moves and the last phase from its logs. Partitions, packet loss and slow disks were drawn again, and the fourth phase was rebuilt with the same density. Each kind occurred at least as often, except for 6 kills during a merge instead of 7: the other attempts found no merge in time.
- The long `services` runs counted 5 s before the machine was destroyed. Only the recorders read everything back after that.

| Fault | Count |
|---|---|
| Power loss of one node, of a group, of all | 49, 3, 7 |
| SIGKILL during a merge or a copy | 6 |
| Pause, 11 of them of the controller leader | 24 |
| Symmetric, one-way partition | 41, 12 |
| Packet loss | 22 |
| Slow, full disk | 11, 18 |
| Clock moved by +5 h or -3 h | 13 |
| Directory replaced by a copy from 3 to 5 minutes earlier | 3 |
| Drain; return of an attested disk. Each left only an empty lock file. | 1, 1 |
| Machine of a controller destroyed, replaced and attested | 1 |

| Operation | Succeeded | Refused (4xx) | 503 | No answer |
|---|---|---|---|---|
| Ingest attempts | 69,698 | 5,469 | 23,598 | 5,951 |
| Search pages, counts and trace lookups | 19,101 | 2,489 | 1,756 | 2,133 |
| Erasure requests and rule changes | 4,048 | 756 | 370 | 351 |
| Erasure status, lists, drop counts and receipts | 19,838 | 292 | 833 | 1,150 |
| Export creation, status and deletion | 3,853 | 0 | 445 | 276 |
| Part downloads | 4,731 | 1,652 | 407 | 371 |
| Whole searches and whole export revisions, compared | 10,391 | 0 | 0 | 0 |
| Disk audits, controls, absences and the final read | 130 | 0 | 0 | 2 |

The 73 histories have 405,649 acknowledged records, 1,011,827 returned records that were compared, 1,659 completed erasures, 52 absences, 61 disk audits and 7 controls. The last receipt named both attested disks. The highest resident memory was 526 MiB.

| Phase | Ingest, for each partition | Query | Erasure completion |
|---|---|---|---|
| Power losses | 1.5 / 4.9 (61 waits) | 4.3 / 4.9 (5) | 2.6 / 10.4 |
| Pauses and partitions; 3 restores, the drain and the first attestation | 1.5 / 17.6 (75) | 3.2 / 18.5 (23) | 11.2 / 40.2 |
| Packet loss, slow and full disks, clocks | 1.7 / 2.9 (30) | 1.1 / 1.1 (1) | 2.6 / 10.5 |
| Overlapping faults and the closed loop | 2.0 / 7.4 (62) | 2.3 / 4.0 (10) | 8.8 / 24.8 |
| Group failures, added partitions, a destroyed machine | 5.4 / 8.4 (53) | 6.4 / 6.7 (6) | 11.6 / 46.3 |

- The waits of 18 s began when node 0 was attested. Node 2 was then needed for a quorum, and was cut off three times in a row.
- The longest completion in any history was 58 s. That erasure was filed as the machine was destroyed, 43 s before the attestation.
- The longest `queryable` time was 24.3 s.
- 56 Raft snapshots failed and were retried, because the leader had dropped the start of its spill while the follower copied it. At most 4 failed in a row, within 4.1 s. That breaks no rule and is open.

### Backfills

Nodes held 250 to 850 MB from the third row on. The first rule change met an empty cluster. Reads are the search pages and counts that began before `backfilled_version` reached the change, and their timeout is 10 s.

| Meanwhile | Seconds | Reads | Timed out | Median of the successes, s |
|---|---|---|---|---|
| Partitions | 11 | 299 | 2 | 1.4 |
| An attestation, partitions, no controller quorum | 21 | 560 | 25 | 0.2 |
| Packet loss | 6 | 133 | 0 | 0.3 |
| The closed loop at 148,000 records/s, overlapping faults | 14 | 376 | 28 | 3.9 |
| 3 power losses of all nodes | 30 | 1,087 | 160 | 1.1 |
| The destroyed machine, until its attestation | 47 | 1,295 | 89 | 0.05 |
| No backfill | | 17,323 | 153 | 0.09 |

So 8.1% timed out during backfills, against 27 to 96% at 2b279fa, and 0.9% otherwise. The 160 were in flight at a power loss, which closes no connection, and the 89 were sent to the destroyed machine. Reads are still much slower during a backfill.

### `recover`

The same losses as before needed four recoveries. The raw history has 276 violations, all within what `recover` declared:

- 233 `missing_record`, after both storage replicas of two partitions were destroyed.
- 26 `duplicate_record` and 17 `erased_record`, all from one batch. It got a 503 when its log lost the quorum, and its retry after the recovery was stored a second time. The 17 are counts that were too high, which the checker attributes to erased records where a bucket has some. With the second copy subtracted, only the 233 remain.

With the same exemptions as before (1,656 of 6,105 ingest IDs may be lost, 42 may repeat), this cluster had no violation in 29,169 operations and 26 disk audits. While its controller was paused, 385 batches were acknowledged, none got a 503, and no search succeeded. Under 20 power losses, `services` verified 3.1 million records.

### Rehearsals on one machine

None had a violation.

| Run | Commit | Longest completion | Reads that timed out during backfills |
|---|---|---|---|
| 9 processes at 30,000 records/s, with kills, pauses, restores and a rule change about every 15 s | de68405, before the new backfill | 95 s | 44% |
| The same | effd233 | 16.5 s | 0.1% |
| 24 processes, so that tombstones pass through the tree, with kills and leader pauses | 30c638d | 13.2 s | |
| 100,000 records/s on 2 partitions, with 8 rule changes and 87 audited stops during a merge | 43bd454 | 4.3 s | 0% |

A first attempt at the last one completed no erasure for 232 s, by a bug of the script. It kept each stopped node stopped until its audit had listed the erasures, and two controllers were stopped at once, again and again.

## Retention, the compatible APIs and a lost ledger

The promises were listed afresh after the regrouping. No rule was loosened. The new reads are off in `verify.Config` by default, so the seeds of the simulation keep their workload.

| Gap | Added | Alternative, and why not |
|---|---|---|
| Loki and Prometheus | Searches, `count_over_time` and raw samples, under the bounds of every read | |
| Retention | `--retention`. The lower bound needs only the recorder's clock, because uptime is never faster. The upper one counts the time between successful reads at most 2 s apart. | Reading the uptime from the cluster would trust the clock under test. |
| Controller recovery, ledger restore | `check` splits a history at a declared loss. In the second half, what may be forgotten becomes a request without an answer, which every rule already handles. | An exemption in each rule: easy to make too wide. Detecting the jump of the sequences: it would excuse a loss that nobody caused. |
| Exact counts of `services` under retention | Counts by 10 s of event time, with the first send time of each period | A send-time attribute would multiply the resources of the measured load. Counts during the run are inexact, because replays land in past periods. |

| Deliberate break | Result |
|---|---|
| Loki omits a line; Prometheus omits a point | 6 and 9 `missing_record` in 50 s |
| The cluster keeps records for 40 s, declared as 80 s | 42 `missing_record`; `services`, with 100 s declared, 7 wrong periods |
| The cluster keeps them for 30 days, declared as 20 s | 64 `expired_record` |
| The backup, or the survivor, is 8 s older than declared | 259 and 225 violations |
| A restore is declared as a recovery | 2,275 violations |
| `merge` lacks one of two generators | 6 wrong periods |
| The standby gets batches without rows before storage has them | `liveness`: two partitions never regained their copies |

### Campaign on one machine

526 faults in 10 runs gave **no violation** of the server, and no node exited unless its fsync failed. The machine was shared, with a load average of 25 to 110 on 32 cores, and the load was far below peak.

Each run had 4 partitions on 4 collectors, 3 of them controllers, and 3 storage nodes. Runs 3, 5 and 9 had 3 nodes of each role instead. The configuration was `window: 15s`, `regroup_interval: 2s`, `regroup_delay: 2s`, `link_horizon: 60s`, `repair_delay: 10s`, `cut_interval: 1s` and `standby_rate: 1KiB`, so rounds, discovery and standbys were active throughout. The recorder was `verify --batch-rate 30 --erasure-rate 1 --export-rate 0.15`, with the seed of the run.

Python's `random.Random(seed)` drew one fault after another, 0.5 to 3 s apart. The draws depend on the files that exist, so a seed repeats a schedule only up to its first bit flip.

| Weight | Fault |
|--:|---|
| 6, 2, 1 | SIGKILL of one node, of two, of all |
| 3 | SIGKILL, then a disk audit and a check of the absence |
| 6 | SIGSTOP of one or two nodes for 0.1 to 4 s |
| 4 | SIGSTOP of one collector, and SIGKILL of another meanwhile |
| 4 | Failing fsync for 2 s: `strace -f -e inject=fsync,fdatasync:error=EIO -p PID`, for every call or every seventh |
| 2 | A flipped bit in each of 3 files of a running or stopped node |
| 1 | The directory is replaced by a copy from 1 or 6 s earlier |
| 1 | A node stays down beyond `repair_delay`, and another is killed during the rebuild |
| 1 | An empty directory and its attestation |
| 3 | The same for a collector, while another is killed (seeds 6, 8, 10 and 11) |

| Seed | Commit | Seconds | Faults | Retention | `services`, with gzip | Other | Acknowledged / expired records of `verify` |
|--:|---|--:|--:|--:|---|---|--:|
| 1 | cf31f49 | 300 | 64 | | gRPC, 8,000 records/s | | 65,614 |
| 2 | before 04c5f26 | 300 | 55 | 80 s | the same | | 65,058 / 33,123 |
| 3 | the same | 210 | 34 | | | A controller recovery and a ledger restore | 47,356 |
| 4 | 534d10a | 420 | 83 | 100 s | gRPC, 8,000 records/s | Aliases, another party's key | 92,169 / 54,727 |
| 5 | 534d10a | 240 | 20 | | | Two recoveries and a restore | 55,389 |
| 6 | c34f0e3 | 400 | 68 | | HTTP, 700 phone batches/s without IDs | Late aliases | 85,240 |
| 8 | ed3b3b5 | 480 | 85 | 120 s | gRPC, 40,000 records/s without IDs | | 105,473 / 62,365 |
| 9 | ed3b3b5 | 330 | 59 | 150 s | | A recovery, aliases | 73,528 / 14,657 |
| 10 | d1504b2 | 240 | 33 | 90 s | gRPC, 40,000 records/s | | 52,487 / 16,494 |
| 11 | ab0cf8a | 150 | 25 | | gRPC, 20,000 records/s without IDs | | 35,199 |

Seed 7 was the broken standby. Every `services` run verified its counts. The survivor of each recovery had been stopped for 8 s.

- Checked again with a shorter `--expiry-delay`, seeds 2 and 4 hold at 15 s. At 10 s, which is one window, seed 4 has one violation. So the default minute is generous.
- Seed 3 first showed 11 `state_regression`, by a bug of the checker: it read the retry of a saved, completed erasure as blocked. The same history is clean after 1d8fbed.
- A first attempt at seed 3 destroyed two controllers that were also collectors. Two partitions then needed `recover`, whose losses only the simulation excuses, so I stopped it.
- The script has no network partition and no power loss. Leaderships are not balanced by CPU load while collectors share a host, so that was only read.

## Earlier runs

| Run | Faults | Violations |
|---|---|---|
| 4 processes on one machine | 12 SIGKILL, 6 SIGSTOP | 0 |
| The same 9 machines at commit 472a00c | about 50, of every kind above | 0 |

In the second, a partition took no writes for 3.2 to 4.8 s on 5 occasions when a disk was filled for 5 s. With the 3 s fills of the later run that cannot show. A full disk is therefore not known to meet the 3 s target for a failed node.

## Bugs found

Two in the server, both on 9 local processes with SIGKILL, SIGSTOP, lost disks and `cut_interval: 250ms`, in the first run that had rule changes:

| Symptom | Cause | Fix |
|---|---|---|
| A receipt lacked a downloaded export (3 and 16 violations in two runs) | The subjects of a part were recorded only at its first download. An alias that was added later found more, and deleting the export forgot them. | 5c44724 |
| After a rule change, no erasure completed for 93 s, with 20 MB on each node | A rebuilt replica has other merge boundaries. It waited up to 2 minutes for a merge that its peer never planned, and its backfill was queued behind that. I first guessed that both replicas waited for each other; goroutine dumps showed only one waiting. | ef44c82 |

With both fixes the same scenario had no violation, and its longest completion was 22 s. Three other local runs found nothing:

- 100,000 records/s on 2 partitions with 5 erasures a second. A node was stopped 87 times in the middle of a merge or a copy, and 52 of those times its unfinished files were audited.
- Storage nodes paused for 16 s at a time while collectors were killed and audited.
- `retention: 140s` under kills and pauses. The first record was missed 142 s into the run, and the three shorter histories had no violation.

Four bugs were in the test itself, and none changed a rule:

- A power loss killed the job that empties a filled disk. The node then blocked erasures with the cause `disk_full` for over a minute, correctly, and recovered by itself when the file was removed.
- The report showed an ingest outage of 8 minutes. It was one failed attempt whose late retry reached a partition that was added meanwhile. Waits now count from a partition's first answer.
- It showed a query outage of 32 s. It was one failed read just before the recorder's own final pause of 30 s. Waits now end with the run.
- A local script stopped a second controller 1 s after the replacement of the first had joined, before it voted. The quorum was lost until that controller was started again. The script now waits for 3 voters.

## Upgrade from e9dc277 under load

Five processes of e9dc277, with TLS and tokens, took 150,000 rich records and 40,000 tombstones. Then `services`, `verify`, six further senders and two erasures a second ran through the upgrade. Both storage nodes were paused for the 12 s before it, so about 22 MB were in the spill and two fifths of those erasures were open. All nodes were stopped, and started with the new binary.

| | SIGTERM, to c592229 | SIGKILL, to 1937dc9 |
|---|---|---|
| Until a node is ready | 2.1 s | 2.1 s |
| Rich records with equal JSON before, after, and after a compaction | 149,891 | 149,918 |
| Records of the six senders, each stored once | 38,734 | 37,341 |
| Their batches whose retry got the first answer | 4,328 | 4,164 |
| Erasures with the same ID and sequence | 40,086 | 40,089 |
| Of those, subjects that are dropped on arrival and on no disk | 63 | 64 |
| Receipts with the same bytes | 37 | 36 |
| Tokens with the same answer to a query: valid, revoked or of another scope | 8 | 8 |
| Exports with the same parts | 2 | 2 |
| Differences, and violations of `verify` | 0 | 0 |

A first run with SIGKILL passed the same comparisons, but the unchanged `verify` of e9dc277 reported 243 violations. It knows neither linked records nor Parquet times in microseconds. For the runs above it gave each span its own trace, looked up no traces, and allowed times to differ by under a microsecond.

## Independent check of changed tests

A model that wrote none of these changes read each diff, and asked whether the old test was wrong and whether the new one is as strict.

| Test | Commit | Was the old one wrong? | Verdict |
|---|---|---|---|
| Upper bound of `removed_count` | a3ed8ba | Yes. A retry after `recover` is stored again, and reads already allowed that. | Sound. Only repeatable batches gain, by their unreplayed attempts. The bound counts the recoveries of every partition, so it has slack in a history with several. |
| The audit restores flipped source files of exports | dceeb2b | Yes. `inspect` must refuse a part with two damaged files. | Stricter: the rows of that part are now judged, on a clone. |
| The durable audit skips files that equal the live ones | d1504b2 | No, only slow. | Sound. `inspect` judges a file by its bytes and the rules, and a change of the rules turns the skipping off. Source files stay. A skipped segment can only take an exemption from a locator run, which adds matches. |
| `TestErasureSettlesExpiredLinkRowsThatDiscoveryHasNotRead` | 247cccf | Yes. It required an erased digest to stay. | Stricter |
| `TestAnswersToFaultyClients` | a659554 | Yes. Exporters discard a batch on `INTERNAL`. | As strict, and a real gRPC client now checks the code. |
| `TestGzipBodyIsLoggedOnlyIfRowsHoldAllOfIt` | 8a93e90 | Yes. It required six bytes of the sender's choice in the log. | Stricter |
| `TestBurstOfErasuresCompletesInOrderAndBlocksNoCopy` | 454e8ef | Outdated by the constant | As strict. Its injected delays scale with `targetSweepTime`, so both limits allow 60 writes of the redo log. |
| `MaxRedoFileCount` in the model and the seeds; the locator's crash test reopens its store | 454e8ef | No | Sound. The default keeps a quarter and a half of the seeds, and its own crash test. |
| `TestScrubLowersTheCountsOfAnHourWithFewWrites` | 1b4e28d | Outdated: writes are joined later. | **Had a gap.** A joined write that began before the tables was not counted, and a count of 0 passed. Tightened; it still passes. |
| `requireZeroDeadBytes`, `TestIndexOfSeveralChunksListsEveryEntry` | 1b4e28d | Outdated by the format | As strict. The unused bytes of a slot must be zero too. |
| `requireExactTimeSummary` | cb4b97a | Outdated by the definition | Still an exact equality that includes every subject of a future row. It copies the rule of 24 hours from the code. |
| 3,000 shards in `TestShardCountsFollowTheVolume` | 0858c8b | Outdated by the design | As strict: three runs for each of 1,000 nodes, below the 4,578 that the rows allow. |
| The spill tests wait for late links | bb78076 | Yes. A late link has minutes. | Sound. Traces that were named before the request are checked at the completion, and the final counts are exact. |
| The Collector's exact counts | e690bf4 | Yes. It ignored linked records. | Still an equality |
| Full disk, console sign-in, bit flips, concurrent matching cases, the resolver of exports | eb30dc7, 20600b1, 552b472, f99912b, 9e9be8d | Setup only | No assertion is lost. But the console test had met a fault of the node, which replaced its listener. That is now fixed. |

`TestPassAcceptsACopyThatRetentionHasShortened` required the [leak of an unread copy](../decisions/simulation.md#copies-that-discovery-does-not-read). Its replacement, `TestPassReadsWhatRetentionHasLeftInAnyCopy`, was written during this check.

A second such check covered the later changes.

| Test | Commit | Was the old one wrong? | Verdict |
|---|---|---|---|
| `TestSpillIsQueryableWhileStorageIsFullAndRefusesAtItsQuota` | 8c7342e | Outdated. It required a needless wait: the floor of a replica already keeps unscrubbed segments out (I7). | **Had two gaps.** Linked records were checked only after storage had space again, and are now checked at the completion. No test of the cause `disk_full` was left; `TestFailedScrubReportsAFullDisk` covers its classification, but not the API. |
| `TestPassReadsWhatRetentionHasLeftInAnyCopy` | b69dc15 | Yes. It required the leak. | Stricter, but both copies always answered. `TestPassFailsWhileTheLongerCopyIsUnreadable` **found the same leak** when the first copy fails. Fixed. |
| `TestSubjectLinkLeavesAnIndexedMarkerInALaterRow` | c592229 | Too weak. It had no locator. | Stricter. It fails without the fix. |
| `TestScrubLowersTheCountsOfAnHourWithFewWrites` | a781c9b | Yes. A count of 0 passed. | Stricter, with the same upper limits |
| `TestFixtureOpensWithItsData` | 2d2062b | No, only divided into functions | As strict. No assertion is lost, and the archive is unchanged. |
| `checkListedDownloads` | d6ff8d8 | Yes. It exempted the omitted download. | Stricter. Only the formerly exempt case may be listed as unchecked, and a unit test refuses that for a live export. |
| `checkRandomCount` | 443bc2c to e741303 | No | **Was diluted.** Half of the counts by resource became counts of one service. Those now follow the unrestricted count, and half of the masks have link tombstones. It passes. |
| `checkRandomSearch` | The same | Outdated by the field | As strict: a quarter still has no service. It now also checks `UsedPageTimes` and `BoundServiceRows`, by which a search skips slices and segments. It passes. |
| `TestErasureRemovesOnlyItsSubject` | 4a69b19 | No, its generator only moved into `generateNearMissText` | As strict. Both generators gave the same text, value and expected result for each of the 10,000 default seeds. The formats, encoders and assertion are unchanged. |

The review of the product changes beside it found [a lookahead that ended too early](../decisions/rounds.md#the-lookahead).

## Not covered

On separate machines: the loss of all 3 log replicas. [faults-at-peak.md](faults-at-peak.md) adds peak load, retention, bit flips, a failing fsync, the loss of most controllers, and the Prometheus and Loki APIs. These clusters are too small for the tombstone tree and for deferred heartbeats; [scaling.md](scaling.md) has the failures of larger ones. Most faults last a few seconds, so spill stayed small.

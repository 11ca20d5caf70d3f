# Faults at peak load

The problem: the [earlier checks](fault-tests.md) on separate machines ran at moderate load, before regrouping existed. They had no bit flips, failing fsync, expiry, lost controllers, ledger restore, linked records, Loki or Prometheus. The campaign on one machine had those, but no power loss, network fault or peak load.

This check was made by someone who wrote neither the server nor the checker, and changed no rule. It ran once at each of two commits, and found **no violation**.

## Promises and their checks

[docs/guarantees.md](../../docs/guarantees.md) has the full list. The first four rows are the customer's.

| Promise | Checked by |
|---|---|
| A 200 is on two disks and queryable in 30 s. A retry is stored once with the same answer; another payload gets 409. | `verify`; exact counts of `services` and `phones`; power losses, old and destroyed disks |
| No erasure completes early; it is blocked with a reason | `verify`; absences; audits of disks as a power loss left them |
| Nothing returns after completion; late arrivals are dropped and counted | `verify`, with linked records and late aliases; replays of `phones` |
| An export that overlaps an erasure is never served | Every revision is downloaded and compared |
| Searches, counts, traces, Loki and Prometheus answer exactly, or fail | `verify` |
| Records stay for `retention`, then expire, whatever the clocks say | `verify --retention`; clock moves |
| Receipts, removed counts and states never change or go back | `verify` |
| Damaged bytes are never returned; a failed fsync acknowledges nothing | Every rule, under bit flips and injected `EIO` |
| A stale controller or a ledger backup loses only what the manual says | `check --controller-recovery` and `--ledger-restore` |
| The cluster recovers by itself | `health.data` and node states after the phases; the final read of `verify` |

## Setup

18 VMs in three zones, with TLS and tokens: 3 controllers with 1 vCPU, 6 collector and query nodes with 2, and 9 storage nodes with 4. Each has an 8 GiB data volume. The network is tunneled and the hosts are shared, so times are indicative. A node that exits is started again after 2 s, as under systemd.

```yaml
retention: 6m
link_horizon: 3m
repair_delay: 30s
regroup_interval: 10s
regroup_delay: 10s
spill_quota: 5GiB
```

Without faults, a closed loop of 256 batches stored 1.22 million records/s for 60 s at e745839, with the collectors 55 to 85% busy. Both runs offered 1.2 million. Two client machines ran these commands, with `BASE` 100 in the first run and 200 in the second:

```sh
# every 120 s, with seeds from BASE+10; from BASE+30 and without erasures or searches across the loss of the controllers
tombline-load services --protocol grpc --gzip --generators 6 --rate 1200000 --duration 120s --retention 6m \
    --erasure-rate 0.25 --lookup-rate 1 --search-rate 0.05 --skip-usage --timeout 6m
# repeatedly until the loss of the controllers, with seeds from BASE+50
tombline-load phones --gzip --phones 200 --processes 2 --erase-fraction 0.1 --timeout 6m
# each with --grpc-address, --retention 6m and --link-horizon 3m; seeds BASE+1 to BASE+3
tombline-load verify --batch-rate 30 --read-rate 3 --compatible-read-rate 1
tombline-load verify --batch-rate 10 --read-rate 1 --compatible-read-rate 0.2 --erasure-rate 0.25 \
    --export-rate 0.02 --subjects-per-alias 80 --late-aliases
tombline-load verify --batch-rate 30    # after the other two, across the ledger restore
```

## Schedule

The run at ea7f0b7, in order. Nodes 0 to 2 are controllers, 3 to 8 collectors and 9 to 17 storage nodes. The gap is the mean time from the end of one fault to the next. A failing fsync, full disk, clock move, bit flip or aimed kill or pause overlaps the faults after it.

| Phase | Seconds | Seed, gap | Faults |
|---|---|---|---|
| A | 80 | fixed | Power loss of all collectors. Old directories on nodes 4, 2 and 14. While 14 is rebuilt: a power loss, a failing fsync and a pause of the controller leader. Power loss of all nodes. |
| B | 95 | fixed | Node 6 is destroyed as node 3 loses power; then node 11. Each is attested and replaced, with power losses, failing fsync and a full disk during the rebuilds. |
| C | 190 | 11, 1.7 s | Every transient kind on every role, without bit flips |
| D | 155 | 16, 1.8 s | Bit flips in the third zone; collectors and controllers fail; storage nodes lose packets |
| E | 160 | 15, 1.8 s | Bit flips in the second zone; storage nodes and collectors fail |
| F | 85 | fixed | Node 0 is down for 28 s, then the other controllers lose their directories. Node 0 recovers while a storage node restarts. |
| G | 20 | fixed | Ledger backup. After 10 s every directory is lost. One zone, with the restoring controller, loses power 2 s into the restore. |

The run at e745839 had the order C (seed 1, gap 2 s), A, B, E (5, 2.2 s), D (6, 2.2 s), F, G, with random phases of 200 s and other times in A and B. Its first rebuild had ended before the faults that I had aimed at it; a second one was hit.

Bit flips come after the losses of disks, stay in one zone at a time and are skipped unless the data is `safe`. Otherwise latent damage and a lost disk could destroy both copies, which no promise covers. Skipped faults, and aimed ones that found no target, are not counted.

| Fault | e745839 | ea7f0b7 |
|---|---|---|
| Power loss of one node | 37 | 51 |
| Power loss of a zone, a role or all nodes | 5 | 3 |
| SIGKILL while a shard file is written | 6 | 3 |
| SIGKILL of the controller leader while an erasure reports `discovery` | 7 | 8 |
| Other SIGKILL | 4 | 3 |
| Pause of 1 to 4 s | 18 | 18 |
| Network partition of 3 to 6 s, also one-way | 15 | 9 |
| 10 or 20% packet loss, with duplicates and reordering | 11 | 9 |
| Disk capped at 50 IOPS | 12 | 14 |
| Disk full for 6 s | 11 | 10 |
| Clock moved by +5 h, -3 h or 90 s | 20 | 12 |
| fsync fails with `EIO` (`strace -e inject`) | 24 | 20 |
| A bit flipped in up to 3 kinds of file, and a restart | 33 | 23 |
| Old copy of a directory | 3 | 3 |
| Machine destroyed | 2 | 2 |
| Two of three controllers lost; ledger restore | 2 | 2 |
| **All** | **210** | **190** |

## Results

| | e745839 | ea7f0b7 |
|---|---|---|
| Violations | **0** | **0** |
| Operations in the histories | 144,203 | 109,285 |
| Records of `verify`: acknowledged; expired; returned and compared | 435,238; 192,843; 770,696 | 327,678; 111,244; 587,340 |
| Completed erasures; their linked records | 1,059; 106,917 | 789; 80,329 |
| Loki and Prometheus answers; whole export revisions | 2,070; 2,083 | 1,507; 1,331 |
| Rule changes; absences; disk audits; control audits | 4; 30; 48; 9 | 3; 39; 75; 15 |
| Records and points of `services` with an exact count | 1,057 million | 863 million |
| Records/s of those `services` runs | 0.48 to 1.14 million | 0.66 to 0.98 million |
| Verified runs of `phones` | 5 | 3 |
| Ingest wait of a partition, median / maximum in s | 1.6 / 10.4 | 1.8 / 10.5 |
| Query wait | 1.6 / 48.8 | 1.5 / 49.2 |
| Erasure completion | 16.8 / 93.6 | 18.3 / 95.0 |

- Ingest and query waits count only those of 1 s or more. The longest query wait is the loss of the controllers.
- The recorders report violations by themselves after phases F and G, as [documented](../../docs/internals/load-tools.md#verify). The table has the result of `check` with both losses declared, at the times that were noted as they were injected.
- Each failing fsync stopped its node. No node exited otherwise or panicked, and no node's log held the name of a recorder, which is in each of its subjects.
- Each check of the health after a phase found the data `safe` and all nodes up within 30 s. The only operator actions were the attestations, `--recover-controllers` and `--restore-ledger`.

## Findings that break no rule

- **Rounds starve under frequent storage faults.** At e745839, with a storage node failing every 5 to 10 s, the committed round advanced once in 160 s. The backlog grew to 30 GB, the whole retention, and no window was left. It stayed there while load and faults continued: the oldest rows are regrouped first, and their window expired at once. It shrank once the load ended. Erasures kept completing. So for about 5 minutes that run checked few reads of shards, which is why the second run has phase E after D. There the pending compaction reached 23 GB, with 5 windows.
- For a few seconds after an election of the controllers, `health` can say `unavailable` although the nodes run, and lists a destroyed node as `recovering`.
- `verify` took up to 3 minutes to finish after a lost ledger, and `check` a minute of CPU time. I did not trace the cause.

## Not covered

Losses that need `recover`, drains, added partitions, `storage_copies: 3`, rollbacks of under a second, hundreds of GB of spill, exports of millions of rows, token revocation, and clusters large enough for the tombstone tree. The senders are `tombline-load`, not the Collector. The counts of `services` were not checked across the ledger restore, which discards all records. In the second run, three control audits of storage nodes were stopped after 220 s; their audits for erased subjects had finished.

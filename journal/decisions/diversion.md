# Diverting batches from a congested partition

## Problem

A batch was pinned to the partition of its ingest ID. On 500 one-core machines at 10M records/s the median collector was a third idle, but about a tenth lost 25 to 70% of their core to their hosts. Their partitions filled the windows of all senders, and the ack p99 was 19 s. The only remedy moved a whole leadership, 45% of a collector, onto one neighbor, and took seconds. [Logging every batch where it arrives](local-log.md) had been prototyped and rejected; its last section proposed this.

## Design

The owner logs a binding of the ID to another **slot**, and the receiving node sends the batch again with that slot in its ID. [The architecture](../../docs/internals/architecture.md#diversion) has the rules.

| Option | Why it lost |
|---|---|
| A binding names a partition, which accepts the ID although its slot is closed | The first sketch. A binding and its record then share one key, and shadow each other when the slot moves to the target. Resends, restorations and `MayBeLost` all route by slot, and would each need a case. With a slot in the ID, the target does nothing new but note the original slot. |
| The forwarder decides, by the delays in earlier responses | Each of 283 forwarders calls a partition once in 3 s, so it decides by old news. Instead every batch carries an offer, and the owner decides. A body that is turned around costs about a twentieth of its batch, by the bytes on those machines. The forwarder omits the body only if it expects a share of 1. |
| Shared entries and calls for bindings | A forwarder has no second batch for the partition. Small batches keep their groups, and Raft shares the fsync and the message. |
| No binding for a payload that is never deduplicated | Only parsing tells, and that is the work to avoid. |
| The wait for the `cores` semaphore as the signal | With one core it is never contended: each handler runs to its end, and the queue is Go's run queue. It remains a second input. |
| `/proc/stat` as the signal | It has ticks of 10 ms and does not show a CPU quota. |
| Each batch yields, and times that | It would wait behind a build for a second time slice. A separate goroutine yields instead, at most every 5 ms. |
| A binding commits on all three logs | No loss of two disks and no rollback could lose it, which would remove the fence and both imports. But it would wait for the slowest of three, end the standby, and fail with one replica down. |

None of these was built.

## Measurements

### One machine

20 collectors with 12% of a core each, 206,000 records/s through a balancer, about 80% busy. Two have half speed, another two every 20 s. No leadership moves for load, no rounds. The host had a load average above 100 from other work.

| Signal | Ack p50; p99; maximum, in ms | Diverted at the weak ones | At the others |
|---|---|---|---|
| No diversion | 75; 5,983; 23,930, and 340 failed attempts | | |
| Mean of 0.2 s | 99; 1,467; 2,657 | 22 to 37% | 0 to 13% |
| That, or 3 times the mean of 2 s (kept) | 52; 438; 912 | 31 to 66% | 0 to 22% |
| That, or 8 times the mean of 2 s | 58; 289; 810 | 46 to 70% | 0 to 19%, and a p99 of 778 ms without weak ones, against 191 |

These are single runs. **The wrong guess** was that a short mean suffices. A share in proportion to the delay leaves the weak node 98% busy, so it stays slow as a receiver and as a follower. A lower threshold would divert during every segment build of a healthy node. The long mean tells the two apart.

A later build against its parent, alternately, after other changes had made messages cheaper. The load of the host varied.

| | Ack p50; p99; maximum, in ms |
|---|---|
| No diversion | 36; 447; 1,302. 27; 474; 1,027. 2,267; 11,966; 17,090 |
| Diversion | 29; 198; 968. 41; 262; 567. 30; 233; 691 |

`scripts/measure-collector-faults --fault slow --rate 150000 --cpu-share 0.2 --emulate-machines`: one of 12 collectors keeps a third of its CPU time, with leadership moves. Alternately, with exact counts and no failed attempt.

| Ack p99, ms | Before the fault | Its first 5 s | The rest of it |
|---|---|---|---|
| e9a97ecf | 99, 107, 99 | 1,156; 826; 1,382 | 1,252; 92; 1,090 |
| With diversion | 257, 176, 74 | 339, 374, 267 | 252, 160, 267 |

The first column may show a cost on a healthy cluster, since a diverted batch takes two commits. The collectors were 76, 70 and 60% busy in those runs, against 67 to 70%, so the load of the host is not excluded.

### 118 machines

64 collectors of one core with 55 partitions, 2.5M records/s with erased senders for 60 s, which is the load a node of 10M on 500. One run each, on one cluster.

| | Ack p50; p99; maximum, in ms | Diverted |
|---|---|--:|
| Off | 94; 842; 5,419 | |
| On, with leadership moves only for late probes | 83; 326; 1,619 | 6% |
| On, without any move for load | 75; 374; 1,526 | 5% |
| From 6 ms over a range of 15, instead of 15 and 40 | 78; 346; 1,619 | 12% |

At the load a node of 3.1M on 500, 2% were diverted, and the p99 was 139 ms.

## Beyond the fault model

A binding and its batch are in different logs, so one can be lost without the other. Each rule was removed once, and these scenarios then failed.

| Removed | Fails |
|---|---|
| The import after a recovery | `diverted-batches-after-a-lost-quorum`, `-after-lost-logs`. Since the confirmation below, which makes the same import there, they pass without it. |
| The wait of a new leader for the third log or storage | `diverted-batches-beside-a-deposed-owner`: 488 records instead of 480 |
| The confirmation by a new leader | `diverted-batches-after-a-rollback-of-bindings` |
| The confirmation of a term from before the upgrade | `diverted-batches-need-no-import-after-an-upgrade` |
| The resend through the owner | `diverted-batches-after-a-rollback-of-both-logs`: 30 instead of 24 |
| Bindings in a slot move; the claim until a binding commits | `diverted-batches-and-slot-moves` |
| The lookup of an invalid retry follows the binding | Five of them |

The fence, the renewal and the expiry have unit tests only: a batch in flight times out before a simulated recovery ends, and the simulation lasts no hour.

**The first rule for rollbacks lost.** It made one import of at most 2 s, to keep a partition with a quorum available, and weakened a guarantee for the rest. An independent tester (a model) showed that any staggered start exceeds that, and that the handover 5 s later forgets the doubt. A leader cannot tell a rollback from a restart, so either the answer or the availability has to give. Now the log records the last term whose leader has confirmed its bindings, and there is no timeout.

The wait for storage also rested on a wrong guess: that a recovery discards the attempts of a deposed leader once storage has a later term. [It did not](../bugs/duplicates-from-the-suffix-of-a-deposed-seed.md).

### What it costs

- A recovered log waits for a leader of every other partition, and each reads its idempotency records since an hour before the loss. After the loss of all three logs it reads all of them.
- Each election takes one more round trip before the first batch. If a replica has restarted since the last leader and the third is down, the new leader waits 0.3 s, and then for every other partition as after a recovery. The tester cut the power of six collectors and left two down, so that one of six partitions had no quorum: 81% of the batches were refused, against 17% before. That also holds if no batch was ever diverted, since a rollback could have lost that fact.
- The retry of a diverted batch needs two partitions.
- A binding takes about 30 bytes in the table and its index, and its record 8 more than another.

### Why a partition with a quorum waits for one without

`TestRegressions/batches-beside-a-partition-without-quorum` shows the second cost above. Let A, B and C hold the log of the owner, and let C and two logs of the target be down after a power loss. In one history no batch was diverted. In the other, B and C have committed a binding, the two logs of the target its batch, and B has been restored from a snapshot from before it, without a witness. The running nodes have equal bytes in both. The same request must be stored in the first, and must not be in the second, where it is a retry. So no rule of the new leader alone can end the wait, and [the timeout](#beyond-the-fault-model) that tried it has lost.

| Option, not built | Why not |
|---|---|
| The controllers record that a partition may divert, and a leader without such a record skips the import | It changes the bytes, so it can work. But it is a new command and a lease on the path of ingest, it helps only a partition that has not diverted, and a controller on B is rolled back with it. |
| Read the surviving log of the target | It can lack what the other two have committed. |

### What remains

- The fence counts recoveries, so it does not stop a batch that is in flight throughout an undetected rollback, the election and the import.
- The owner still receives, follows and commits. A collector that loses more than its leader's share of the work stays saturated.
- On 118 machines, diverted batches are half of the slowest 1%, and the binding takes 115 ms of those. It waits for the `commit_delay` like any entry, and the batch then arrives just after a commit of its target. Committing it at once would add fsyncs and messages where CPU time is short; that was not tried.

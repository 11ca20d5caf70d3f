# Routes of late links

## Problem

On [500 machines](../measurements/where-the-time-goes.md), 64% of the batches had a late link, which added 37 ms at the median and was half of the slowest 1%. It passed two delegates that were chosen by ID, 18 of them collectors, with a timer of 12 ms at each and one of 10 ms on the leader. A starved delegate was replaced only after 1.25 s of silence. The leader had six idle cores.

The limit is one round trip and one commit, about 8 ms there.

## The model

`go test ./internal/roles/erasure -run OfFleet -v -fleet-batch-rate 4000` runs the real control plane and forwarders of 476 nodes in virtual time. A hop takes 1.2 ms, and each read or write of a socket 0.2 ms of a core. A tenth of the one-core machines lose 25 to 70% of their time, in pauses of 30 ms on average. Batches arrive in bursts every 40 ms, as [aligned commits](aligned-commits.md) send them. The old build has a median of 35 to 44 ms in it, and had 37 on the machines.

It has no partitions, no real searches, and no CPU time beyond messages. It does not know whether the tunnel of a controller can use several cores, so it runs both cases.

## Options

The wait for the late link, in ms. The p99 is that of the collectors that are not starved, since no route helps the others. Three values are three seeds. 4,000 batches a second are 3.1M records, and 13,000 are 10M.

| Design, with a leader of eight cores | 4,000: p50 | p99 | Leader's calls a second | 13,000: p50; p99 | The same if its messages share one core |
|---|---|---|--:|---|---|
| Before | 36, 35, 44 | 160, 63, 273 | 167 | 37; 134 | 37; 73 |
| One level of query nodes, with shorter timers, without hedges (one seed) | 15 | 82 | 1,830 | | |
| **With hedges** | 15, 15, 15 | 20, 19, 20 | 1,820 | 17; 23 | 25; 37 |
| Direct calls, within a budget that follows the mean of the last 8 commits (c8414e3c, one seed) | 11 | 16 | 4,000 | 16; 23 | **179; 385** |
| Direct calls, within a budget with additive increase and multiplicative decrease (d188d022) | 11, 11, 11 | 17, 17, 17 | 3,980 | 16; 23 | 31; 67 |

So one level and the timers give 20 ms of the median, hedges the tail, and direct calls 4 ms more. The level and the timers were not measured apart. Direct calls lose to one delegate if the leader's network is one core, and the model cannot decide between those two.

118 machines did, with controllers of four cores and with the diversion of batches, in one run each. These are the p50 and p99 of the whole acknowledgement, in ms:

| Load of a node as on 500 machines at | Before | One hedged delegate | Direct calls |
|---|---|---|---|
| 3.1M records/s | 52; 116 | 38; 95 | 44; 142 |
| 10M | 83; 267 | 64; 307 | 71; 1,227 |

The hosts were worse in the runs with direct calls, so these do not prove a loss. But they show no gain, and **the direct calls were removed** in 418986c1. The budget stays, to decide whether the second level is needed. The p99 at the high load did not improve. All figures of the chosen design are from a build that only disabled the direct calls; their removal also replaced a delegate's single, hedged attempt at the leader with the usual call that retries. One seed of the model then gave the same 15 and 20 ms.

| One-core controllers that lose 30% of their time, 4,000 batches a second | p50 | p99 | Leader's calls a second |
|---|---|---|---|
| Before | 55, 51, 48 | 288, 303, 327 | 117, 118, 126 |
| Now: no budget, two levels, hedges | 45, 50, 53 | 203, 229, 232 | 133, 77, 114 |

Such controllers without stolen time, at 13,000 batches a second and one seed, had a p50 of 41 and a p99 of 281 before, and 34 and 51 now.

| Not built | Reason |
|---|---|
| A latency for each delegate | A call includes the commit, so a slow leader would look like slow delegates, and nodes would move to unused ones that then call the leader too. A hedge that responds first and in the usual time is a comparison that the leader cannot distort. The price: a delegate that slows down gradually and evenly is kept. |
| Controller followers as delegates | The same hop as a query node, on machines whose messages each commit waits for |
| Several commits of entries in flight | It would save at most half a commit, about 2 ms. |
| The partition leader submits the markers | 243 leaders make about as many calls as 283 receivers. |

## Real processes

3 controllers, 4 query nodes, 10 collectors and 3 storage nodes on four cores of a busy host, with 40,000 records/s and `--erased-fraction 0.014`. The busier of the two delegates was stopped half of the time, for 40 ms on average. Alternately three times, 14 s each, with exact counts. The times are those of the whole acknowledgement, in ms.

| | p50 | p99 | Leader's CPU, % of a core |
|---|---|---|---|
| Before | 20, 20, 28 | 224, 252, 228 | 18, 16, 16 |
| Now, controllers with `GOMAXPROCS=2`: hedges alone | 26, 22, 22 | 75, 77, 59 | 17, 16, 16 |
| With 8, and the direct calls that were later removed | 14, 11, 10 | 53, 32, 34 | 19, 20, 17 |

## Wrong guesses

- **That a budget can follow the last commits.** When the leader's network was the limit, a budget of 0 made the next commits fast, which granted all of it again.
- **That hedges cannot hurt a slow leader's batches.** With commits of 1 s, 5% of the batches failed: a hedge woke the second upper delegate, and the two then took turns, so that each call waited for two commits. Now the leader pauses 60 ms after a slow commit, so that both join the next. A pause of 36 ms still failed up to 0.6%. A slow delegate also starts a call once one has ended, instead of all; that alone changed no count.
- **That a burst of 4 hedges suffices.** A node has 8 calls in flight, and the others waited for the failover.

## What else an acknowledgement waits for

After the commit it waits for witnesses only if the partition leader's report is older than 1 s or precedes the epoch, and never for the ledger sync. In the processes above, the calls of witnesses stayed at 31 to 33 a second in every run, which are the leaders' refreshes.

## What is left

- A node chooses only within its pool. An independent tester (a model) cut 9 collectors off from both delegates of 19 nodes: no batch failed, and about 1% waited 1.3 to 2 s. The old build had a p99 of up to 1.3 s, and got about 40% more batches through.
- A starved receiver: over all collectors, the p99 of the model is 47 to 52 ms.
- Commits every 2 ms make up to five times as many groups in the queue, each a key that a read of the head scans. At 6,250 entries a second on 118 machines, the old leader spent 2.5% of a core on those reads, 1.1% on applying entries and 1.5% on searches. The leader's time for each entry at 50,000 a second was not measured again; it was [2.4 µs](cost-of-a-late-trace.md#the-constant).

# The locator

## Problem

A storage node has 12,000 files on day 30. A trace lookup and each sweep probed every one, with two reads. The target is 500 reads in the cluster, or 17 a node. Group indexes covered only subjects and 64 files each, and were rebuilt at each start.

## Design

[The format](../../docs/internals/format/locator.md) has the mechanism. The choices were:

| Choice | Alternative | Why |
|---|---|---|
| Fixed-width entries in directly addressed blocks, with overflow chains | Rice coding, 2.9 bytes by estimate instead of 4.5 | An edit never grows a block. The difference is 0.4% of the stored bytes. |
| A subject run is written in steps under the scrub slot | Masking, as merges of segments do | With no entry in memory between steps, a scrub treats the output like any run, and the writer needs no stamp. |
| The runs of the open window are covered too | Only blocks | They are 1,700 files a node, and do not fit the page cache. |
| At most 4,096 members | A limit of bytes | It gives a few old runs in order of age, and bounds an entry at 56 bits. |
| A sweep passes each file only its own hits | The whole list | In a burst, a block would read 128 index blocks for one or two riders. |
| Every holder indexes its traces | Only the first holder | That would save about 90 ns a row by estimate. But queries use any holder, and with one node down each lookup would probe about 1,000 files. |

## Measurements

On a shared EPYC guest under other load, one run each unless stated.

| Benchmark | Result |
|---|---|
| `internal/locator`, `TraceRuns` | 4.48 B, 31 ns to build and 19 ns to merge, for each entry |
| `internal/store`, `Locator`: 32 runs of 400,000 lean rows, with their merges | 39 ns of CPU a row for 0.096 traces, and 26 ns for 0.131 subjects |
| The merge policy on 10,000 equal blocks | at most 10 runs, 8.3 writes of each entry |

**The aim of 100 ns a row in all is missed.** 65 ns is one copy in the open window. A block is indexed again, at an estimated 55 ns, so two copies project to 240 ns. Over a third of the measured time is system calls, and merges are just under half.

## What went wrong

The first version scrubbed the entries of removed segments by looking up each tombstone. The store's model test then failed in 2 of 150 seeds, with a fingerprint in a run that only erased rows had. No tombstone names the other subjects of those rows, and no patch reaches a removed segment. Erasures now wait for a rewrite of the run, and 300 seeds pass. Runs of over 1 GiB still take the first way, because their rewrite can take hours.

Lookups first had a cache in each run, because a query planned each of thousands of shards by itself. The shard selector made one search for each query possible, and the cache was dropped.

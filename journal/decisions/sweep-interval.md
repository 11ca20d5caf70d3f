# A busy node sweeps every 15 seconds

## Problem

With 0.25% of the records from erased riders in new traces, sweeps took 2,470 of 15,100 ns a record, as much as the join, the split, the run and the merge together. Such a rider leaves a link tombstone for each trace, about 375 a second at 150,000 records/s, and their rows are in about half of the pages of the newest segments. A sweep was followed by a pause of at most 2 s. So each segment was searched about 30 times and patched several times, in the spill and in both storage replicas, and then deleted within a minute.

## Options

`scripts/compare-ingest --duration 70s -- --rate 150000` with `perf`, three nodes on three cores of a guest at a load of 50 to 70, one run each. The stages that did not change were 5 to 20% faster in the second run, so the totals overstate the gain.

| | Sweeps, ns a record | Locator | All | Erasure p99, s |
|---|--:|--:|--:|--:|
| A pause of 3 times the sweep, up to 2 s | 2,467 | 224 | 15,076 | 17 |
| One sweep each 20 s while the node adds 10,000 rows a second | 524 | 4 | 11,946 | 41 |

Link searches then stopped waiting for builds, which removed a part of the same work. These runs alternated after that change, and differ only in the interval:

| | Sweeps, ns a record | Their share, % | Records a CPU-second | Erasure p99, s |
|---|---|---|---|---|
| The short pause | 1,010; 867 | 8.6; 8.5 | 83.5k; 94.2k | 17; 11 |
| 15 s | 326; 406 | 3.3; 3.8 | 94.8k; 91.3k | 22; 32 |

So the interval by itself is now worth about 5% of the CPU time. The records a CPU-second are too noisy on this host to confirm that.

The interval is 15 s, because an erasure can wait for two sweeps and has 60 s. An idle node keeps the short pause, and so does a backlog of erasures, which has none. Reads mask the rows meanwhile, [once for all of them](../bugs/reads-during-a-burst.md).

A pause of 40 times the sweep was rejected on paper: the sweep of a spill is short, so it would stay frequent, and a slow test machine would get long pauses at no load.

## The locator of a storage replica

A replica that rounds empty needs 512 segments for a locator, and any other 64. It counted as the first kind only after its first removal, so each new or restarted replica built a locator in its first minute, and rewrote it for each erasure. It now counts as that kind for its first two minutes. This is a cost of each start, not of the steady state.

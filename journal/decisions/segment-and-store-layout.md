# The segment package and store.Set are split by job

**Problem.** `segment` was one package of 14,700 lines, and `store.Set` had 41 fields and 149 methods. Work on scans, indexes and merges would have met in the same types.

**Store.** Each job of a set has a type with its own lock and state. They stay in one package, because the watermark is computed from all of them under one mutex. Derived links needed no shared state, so they are the package `derivedlink`. A store still waits for the ledger through `Queue.Flush`.

**Segment.** Every stored byte passes through `frame`. Options, none of which was measured by itself:

| Option | Result |
|---|---|
| Frames in `page` | Rejected: indexes, dictionaries and transfers have frames too. |
| One package `index` | Rejected: the hash and count indexes share almost nothing, and `index` names hundreds of variables. |
| `segment` as a facade above the others | Rejected: it would repeat every method. It is the open file, below the indexes. |
| Counts from the index in `scan` | Rejected: the layout of the cells would be exported. |

`celltable` was not planned. `Open` reads the time summary, so the block format has to be below the count index.

**Checks.** 629 hashes of built, merged, scrubbed and sent segments and of their patches, version 1 included, equal those of release 0.3.0. `BenchmarkPipeline`, alternately on one core of a busy machine without instruction counters, in ns a row:

| Stage | 0.3.0 | Split |
|---|---|---|
| Cut | 527, 476, 536 | 538, 524, 514 |
| Split | 454, 433, 466 | 513, 437, 457 |
| Run | 471, 454, 528 | 499, 513, 506 |
| Merge | 503, 517, 512 | 471, 460, 502 |
| All six stages | 2,275, 2,167, 2,386 | 2,332, 2,265, 2,293 |

Scans and scrubs were not timed.

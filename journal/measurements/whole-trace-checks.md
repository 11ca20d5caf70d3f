# Checking regrouping and whole traces from outside

These checks used real processes, the public API and `tombline inspect`, with expectations computed from the input alone. [simulation.md](../decisions/simulation.md#rounds-and-whole-traces) has the faults.

## The capture of real SDKs

It has 198 spans and log records in 11 traces. Seven traces name rider 48213007 and have **146** records. The other rider has 43. The remaining 9 are a trace of the first rider's session that names only its `session.id`; links are not transitive, so it goes only if the request names the session too. An earlier count of 156 fits no reading of the files: with that trace it is 155, and no metric point or exemplar names the rider. e9dc277 removes 18 records, and leaves 128 of the 146.

| Arrival, on `tombline dev` with default settings | Erased |
|---|---|
| One batch for each signal | before a round |
| Shuffled, up to 3 records a batch | before a round, after `compact`, and after a round that came by itself |
| The records that mention the rider come after the others are regrouped | then |
| They come after the completion | the linked records were gone 10 s later |

Each time, search, counts, the trace lookup, Jaeger's lookup and search, Loki, and exports from before the erasure held exactly the other 52 records (Parquet: their number). No disk had the rider or the ID of one of the 7 traces, decoded or in raw bytes, and the 14 metric points stayed. A shuffled replay under new ingest IDs had 146 records dropped, and all of this held again before and after `compact`.

## The upgrade from e9dc277

Five nodes with TLS and tokens took 1.1 million records and points, 300 recorded batches, erasures, rule changes and exports. Both storage nodes were killed, so the stop left spill and an open erasure. The old `tombline-load verify` ran throughout.

| After the upgrade, and again after `compact` | Result |
|---|---|
| The recorded batches | Every record once, and every retry with its first answer and position |
| The other load | The same count for each signal and service |
| Receipts, tokens and revocations | Unchanged; so were the drop counts after the upgrade |
| The open erasure | Completed 7 s after the start |
| Old tombstones, new erasures of old data | Drop and erase; `inspect` finds none on any disk; old exports get new revisions |
| A controller whose database was set back, so that the new code applied the whole old log | Its 4,700 keys equal those of the others, but for the version byte of some values |
| A new node among old ones | It logs `the peer runs another release`. The old ones log nothing. |

The old checker reported 283 violations. Those that it printed were the two changes of the changelog: linked records in batches after the upgrade, and microseconds in Parquet. That showed a wrong upgrade step. `other_party_keys` was due "before the first erasure", but earlier erasures drop linked records from the first start on.

A repeat on a later commit found a difference in the replay: the command that creates an export had begun to derive `created_by`. The proposer now sets it (`TestCreationByAnEarlierReleaseAddsNoField`).

## A count that was one too high

`TestSpillSurvivesCrashesAndErasures` once counted 33,406 log records instead of 33,405. Its traffic continues after its erasures, so a naming record can arrive after the discovery, and that late link has minutes. Tolerating an excess for a while would hide a duplicate, so both spill tests instead complete one more erasure, whose discovery finds the late links, and then count exactly as before.

That cause was first inferred. It was then reproduced by counting, after the completion and without a further erasure, the records of the erased riders' traces in two sets:

| Run | Excess of the total | In traces first named after the request | In traces named before it | Gone after |
|---|--:|--:|--:|--:|
| Traffic until the completion, 3 of 3 runs | 7, 17, 12 | 7, 17, 12 | 0 | 5 to 6 s |
| The spill test, 1 of 5 runs | 2 | 2 | 0 | 9 s |

So the excess is no duplicate, and the rules allow it. But the further erasure would also have hidden a completion that precedes the link tombstones of its own traces. The tests now count the second set at the completion, and expect 0.

## `pending_compaction_bytes`

It did not count the locator, whose runs follow the last merge. After that fix, three nodes were watched for 70 s from the first 0:

| Load | Time to 0 | CPU until then | Afterwards |
|---|--:|--:|---|
| 8 million records, then `compact` | 12 s | 19 s | No segment or locator file changed, and the value stayed 0. |
| The same without `compact` | 95 s | 37 s | The same |
| 3.3 million in windows of 2 s, with a locator, then `compact` | 10 s | 2 s | The same |

The nodes then used 0.07 to 0.11 cores together, and an empty cluster 0.09. Each row is one run on a busy machine.

# The scan after an upgrade of the matcher

**Problem.** A new alias is found by a matcher with only that alias. A new matcher has no such difference, so the scan ran all of it, and counted each page with any subject as growing. On a store of 0.3.0 it rewrote 1,096 of 1,249 MB. It also ran on one core, whatever the node had: the shards of a node are one set, and a set has one backfill task. The documented "two backfills at a time" was wrong for them.

## Options

| Option | Result |
|---|---|
| Keep the old matcher in the binary, and subtract its findings | Not built. It doubles the matching, and keeps 10,000 lines for each release. The fingerprints of a row already are its findings. |
| **Compare the findings of each row with its fingerprints** | Chosen. A page is unaffected if they are equal and none is erased. A patch adds the missing fingerprints and removes the obsolete ones. |
| Match each distinct attribute alone, as for an alias | Not built. It needs the findings of a row to be the union of those of its fields, which is only tested for added patterns. |
| Skip a row with the same fields as an earlier one of its page | Built and dropped: 486 and 520 ns a row against 496 and 497. The rows that repeat are the cheap ones. |
| Answer lookups from the old index until the scan ends | Rejected. They would be fast and silently incomplete, also in an export for the person. |

Three things that a rewrite did needed their own rule:

- An earlier tombstone can match a row only under the new matcher, with an unchanged fingerprint. So a row with any erased subject counts as changed.
- A row lacks the tokens of its resource, which the index lists for a dictionary block. The comparison takes those entries from the index, and assumes none.
- No scrub removes an entry for a token that the new matcher does not find. Such a segment is still rewritten.

`TestMatcherUpgradePatchEqualsARewrite` indexes rows with missing and obsolete subjects, and compares reads and the stored fingerprints after a patch and after a rewrite.

## Two wrong guesses

Both showed when the second build of the [rolling upgrade](../measurements/rolling-restarts.md) got a new matcher, at 70% of the peak on about one core.

1. I first left reads alone, because the comparison needs a pass over the index. Each count then ran the matcher on every page with a subject, again and again, and an erasure waited for the scan for three minutes. Reads now compare too, once their pages have cost as much as that pass, and share the result with the scan.
2. The scan still got 3% of the CPU. It yielded every millisecond, to goroutines that each run for ten. Its first goroutine now computes for as long as it has waited.

## Measurements

Three nodes of 0.3.0 stored 16 million lean records and points in 1,249 MB, with 2,000 tombstones. A copy in tmpfs was started with each build, on five cores of a shared Xeon guest at 2.1 GHz, until `backfilled_version` reached `version`. CPU time is that of all processes, with their start. The builds ran alternately.

| | f4496502 | This design |
|---|--:|--:|
| Rewritten | 1,096 MB | 0, and no page patched |
| MB a CPU-second | 14, 14 | 70, 69, 78 |
| The same while the host took half of the CPU, or other work most cores | 14 | 47 to 61 |
| Peak resident size | 365, 399 MiB | 100 to 108 MiB |
| Projected for 25 TB on 8 cores | 21 days, on one | 15 to 17 hours, on six |

That is at the target of 16 hours, with no margin, and needs a disk that reads 430 MB/s. The projection assumes that six cores scale; only three goroutines a node were run. Every run kept the exact counts, and an erasure that was filed at the start did not complete before the scan. This traffic has none of the spellings that the new matcher adds, so it shows the least cost.

`BenchmarkMatcherUpgrade` takes 500 to 600 ns a row there, against 170 to 210 for an alias that no row has and 2,260 for a rewrite. The matcher is 58% of it and decoding 19%.

With two cores a node and 100,000 records/s for 6 s, the p99 of acknowledgements was 90 and 67 ms during the scan, and 49 and 57 ms after it. A load that began with the processes had 405 ms, which I attribute to their start without a control run. Letting the first goroutine pause for slow commits too gave 215 and 74 ms, so it does not. On cores that others used as well, 12 rider lookups took up to 5.4 s during the scan and 0.14 s after it, and trace lookups 0.72 and 0.26 s. **The read targets are missed during the scan.**

## What is left

- A count or a rider lookup over data that is not scanned yet does the work of the scan, so over many terabytes it times out. No exact answer can avoid that.
- A matcher that changes rows in over about a tenth of the pages of a segment still rewrites it, on one core.
- Patched segments keep their format, so those of 0.3.0 get no value filters before they expire.

## The next matcher

This release may stop the whole cluster, and applies its matcher at the first start. A later one cannot: two nodes would find different subjects in one batch. So `ledger.matcherGates` ties each matcher to a cluster version, the leader commits its rule change after the finalization, and a matcher selects its behavior by the `Upgrade` of its rules. Raising the minimum cluster version instead needs no code, but is a full stop.

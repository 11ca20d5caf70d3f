# The backfill after a rule change

## Problem

The fault run at 2b279fa ([fault-tests.md](../measurements/fault-tests.md)) found that a backfill of 800 MB did not end in 213 s, that most searches timed out meanwhile, that blockers had stale causes, and that one freshness probe took 35.6 s.

## Causes

The first guess was that each restart began again, because a segment without a new subject got its stamp only in memory. That was true, but it was the smaller part. The node's metrics showed 259 s of backfill in two process lives, which **wrote 543 MB**: a few rows with the new alias made it rewrite whole segments, at 2 MB/s on its saturated cores.

| Symptom | Cause | Evidence |
|---|---|---|
| Slow backfill | A whole rewrite for one row. The whole matcher on every row. No durable progress. It shared its task and its slot with merges. | Metrics, code |
| Slow searches and counts | For a segment with older rules, every read decoded all columns and ran the matcher on each selected row. Neither the subject index nor the count index was used. | A goroutine dump has 342 goroutines queued for query workers. In local profiles `predicateEvaluator.confirm` is 84 to 90% of the query time. |
| Probe of 35.6 s | The probe's query waits for the same workers, and its time includes failed attempts. No answer lacked the record after 30 s. | The old code reaches 36 to 73 s locally without a fault, the new code 4 s. I did not trace that one probe. |
| Stale `disk_full` | The error of a task stayed until its retry ended, and the retry waited for the slot and then rewrote a segment. | Code, `TestErrorExpiresWhileItsRetryRuns` |
| Spurious `io_error` | A dropped or replaced segment with old rules is closed after 5 s, also under a sweep or a backfill. | Logs, `TestRemovalOfASegmentInUseIsNoError` |

## Options

| Option | Result |
|---|---|
| Skip segments by their dictionaries, or pages by the Bloom filter of attribute keys | Unsound, not built. Attributes are in no dictionary, and an alias also matches in free text, behind escapes and as a nested path. |
| A filter of the words or n-grams of each segment | Not built. Only this could avoid reading the data. Every record would pay at ingest for a rare event, and it would be one more derived copy to scrub. |
| Keep the added digests in memory as a second index | Not built. It is unbounded for a common key, and holds subject-derived values. |
| Test only the added patterns (`Matcher.Subtract`), on the distinct values of each page and once on each dictionary block | Chosen. |
| Patch the affected pages and index blocks with the scrubber | Chosen, up to an estimated growth of 12%. The last patch stores the stamp in the header, which makes progress durable. |
| Share two bits for each page between reads and the backfill | Chosen. Whoever comes first tests the page. |

A page that gains a fingerprint moves to the end of its file, so patching everything would double the store. A common key also needs its rows clustered again. The 12% is a judgement: disks that are sized 80% full stay below 90%. I did not vary it.

A patch that adds fingerprints breaks four assumptions. Each has a test:

- A group index no longer lists a superset, so it is discarded.
- A merge copies a page that it listed as without subjects and does not index it. So a rule change ends the merge, and its inputs are not patched before that.
- A received segment can be ahead of the node's tombstones. The backfill waits for them, or the stamp would cover tombstones that the added subjects never met.
- One fingerprint out of order holds back a whole input of the next merge. In the test, the subjects were spread over 1,086 pages instead of 397, until patched pages kept a flag.

The backfill is now its own task. Before, it had priority over merges, so a backfill of days would have stopped them for days.

## Measurements

`BenchmarkBackfill` with 20 million rows (625 to 648 MB) in the page cache, on 2 cores of an idle AMD EPYC machine. 2ec4b3f and 43bd454 ran alternately, 3 times each. Median (range):

| Case | Isolates | Before | After |
|---|---|---|---|
| No row has the alias | the cheaper test | 8.9 s (8.8 to 9.3) | 2.0 s (1.8 to 2.1) |
| 1 row in 10,000 | that and patching | 26.3 s (26.3 to 27.3), growth 24% | 2.8 s (2.7 to 3.2), growth 4.3% |
| 1 row in 10 | the dictionary fix | 28.5 s (27.5 to 30.2), growth 31% | 24.7 s (22.9 to 24.8), growth 4.2% |
| A lookup that starts with the backfill, first case | the read path | 7.6 s (7.2 to 8.3) | 1.2 s (1.1 to 1.2) |

I added the growth to the benchmark to watch the patches, and it showed an older fault: a rewrite admitted the dictionary entries of each 64 MiB chunk again, until the dictionaries were full. I first blamed the clustering.

Under load: 3 local nodes with all roles on one core each, 4 partitions, `cut_interval: 250ms`, 0.5 to 1.2 GB a node. For 110 s, `verify --batch-rate 10 --read-rate 8 --subjects-per-alias 30` ran beside `services --rate 20000 --erasure-rate 0.5 --lookup-rate 3 --search-rate 0.3`, with 30 s of a closed loop at `--concurrency 128`. The machine was shared. Three alternating runs each, the first new one without the dictionary fix:

| | Before | After |
|---|---|---|
| Backfill of the cluster, 9 rule changes | 27 to 100 s | 4 to 11 s |
| Longest erasure | 92, 100, 81 s | 12, 9, 9 s |
| Counts, histograms and pages of `verify` with a 503 or no answer | 81, 74, 81% | 2.1, 1.0, 0.4% |
| Rider lookup, median | 21, 30, 30 s | 11, 14, 21 ms |
| Rider lookup, maximum | 98, 113, 104 s | 11, 8, 7 s |
| Freshness probe, maximum | 36, 66, 73 s | 3.7, 4.0, 3.4 s |

One more run with `--late-aliases` killed a node 14 times, every 7.5 s. It had no violation, and its longest erasure took 11 s.

## Roofline

A sound test has to read, check and decompress the text of every page, and search it once. Those steps are about 35% of the profile, or 35 ns of the 100 ns a row. The rest is the integer columns, the dictionary entries and the calls for each distinct body. I stopped there: 320 MB/s a core is already the order of a disk.

A rewrite takes 1,250 ns a row: 38% encoding, 29% the whole matcher, 14% copying into the builder and 8% decoding.

## Tests

`TestSubtractFindsWhatOlderRulesMiss` checks that the older and the added patterns together find exactly what the newer rules find. `TestBackfillEqualsAFullScan` stores every documented location and spelling, and compares lookups, scans, counts and the bytes on disk with the whole matcher, before and after each backfill and after a power loss.

Of 14 deliberate faults in the new code, the tests first missed 3: values outside the dictionary, equal bytes under two metric kinds, and a merge that goes on. I added those cases, and they now fail too.

## What is left

- Reads still wait for the first test of the pages that they need. At 25 TB a node, a rider lookup over all 30 days times out for most of a backfill of `user.id`. Newest segments go first, and lookups by other keys use the index at once.
- A key that many rows have still costs a rewrite, projected at 5.5 days for 25 TB. A crash loses the rewrite of one segment, up to 13 CPU-seconds.
- A rewrite sorts 64 MiB at a time, so the rows of a new subject are clustered only within each chunk.

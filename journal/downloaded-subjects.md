# Subjects of a download in the ledger

## Problem

A download added one ledger key for each subject of each part. The keys are random, so each compaction merged them with those of all earlier downloads. In a profile of 79 CPU-s around an export of 8.7 million spans, flushes and compactions took 8.0 s and applying the commands 4.2, half of it in JSON.

## Options

| Option | Result |
|---|---|
| One sorted list for each part, as for [traces](downloaded-traces.md) | Subjects stay for ever, so each receipt would read all lists, or each new leader index them all. Not built |
| A key for each subject, after a prefix of the download | Ends the growth, but not the cost of a key. Not built |
| **A sorted list for each hour, bucket of 256 and part** | Built. A receipt seeks twice for each hour with a large download, and reads 1/256 of the lists |

A part with fewer than 1,024 subjects keeps a key for each, so small exports add nothing to other receipts. The lists come in a new field of the command, so an older log entry is applied as before.

## Each change

| Change | Its own effect |
|---|---|
| Buckets | Flushes and compactions 8.0 to 2.8 CPU-s, and applying 4.2 to 1.4, with 15% more rows (one profile each) |
| Reusing renderers | Not timed alone. Growing slices had been 3.5 CPU-s, in all callers |
| No Bloom filter while a part has its exact list | Not timed alone. Setting its bits had been 1.4 CPU-s |

## Result

10.0 million spans of 50 million records, until downloaded. Three nodes share four cores of a busy host, with data in tmpfs. Each run starts from a copy of the same data and exports twice, on the data set of `tombline-load bench --only queries`. The versions alternate, and builds and tests shared the client's two cores.

| | `9dcb48a` | With all three |
|---|--:|--:|
| No erasures, s | 22.6, 25.1, 21.6 | 19.2, 20.3, 18.4 |
| Its CPU-s | 87, 97, 82 | 72, 75, 69 |
| Of those, after it was ready | 17.6, 21.5, 17.3 | 7.2, 5.9, 6.3 |
| The second export, s | 19.1, 23.5, 23.1 | 19.0, 21.0, 20.0 |

**That is at the target of 20 s, not clearly under it.** The scan takes 9 s and the rendering 8, with all cores busy. Their profile is flat: zstd 9 CPU-s, MinLZ 6, dictionaries 4.5, the matcher 4.

The second export was meant to run under an erasure a second. By mistake its first 19 riders were already erased in the copied data, so it says little about erasures. These alternating runs have fresh riders, at a load average of about 60 on 32 cores:

| An erasure a second | `9dcb48a` | With all three |
|---|--:|--:|
| Elapsed, s | 27.2, 30.3, 33.7 | 25.3, 25.0, 24.2 |
| Of those, until it was ready | 19.1, 21.1, 25.2 | 22.0, 21.1, 21.8 |
| CPU-s after it was ready | 25.0, 31.7, 28.2 | 9.1, 10.4, 6.5 |

**That misses the target.** In one further run of each version, three plain exports in a row took 25.8, 23.7 and 24.5 s before, and 16.2, 17.8 and 17.3 s after. The host was faster during the latter.

## Cost of a receipt

`go test ./internal/roles/erasure -run '^$' -bench ReceiptDownloads -benchtime 200x` stores four downloads an hour, of 400,000 subjects each. One run, beside tests on the same cores.

| Downloads | Recording with keys, ms each | With buckets | Lookup with keys, ms | With buckets |
|--:|--:|--:|--:|--:|
| 4 | 1,474 | 292 | 0.9 | 0.3 |
| 16 | 2,932 | 292 | 0.9 | 0.7 |
| 64 | stopped | 344 | stopped | 8.3 |

With buckets alone, a receipt costs up to 0.13 ms for each earlier download of that size, even if none holds its subject. By extrapolation, a call for 250 receipts takes half a minute after a thousand of them.

## Bounding that cost

| Option | Result |
|---|---|
| Store the downloads of a receipt at its completion | Moves the same unbounded read into the completion. Not built |
| Share the reads among the receipts of a call | 250 receipts touch about 160 of the 256 buckets. Not built |
| Merge past hours into a buffered trie, and find the hours by seeking | 3.7 ms a lookup after 4 downloads, and 22 ms after 16: the seek reads every deleted key |
| The same with range deletions (`b278d23`) | 3.6 to 4.0 ms after 16. A wrong guess; probably Pebble cannot skip keys in the memtable that holds the range deletion |
| **The trie, with a key for each unmerged hour** | Built |

The leader merges an hour in the background, once no trace set is as old: the final lookup of a set reads the buckets of its hour to avoid duplicates. A command moves about 4,096 entries of one bucket, and flushes at most one node of each level. A receipt reads five nodes of about 64 KiB at most, and the unmerged hours.

The same benchmark, both forms side by side at a load average of 52 on 32 cores. Each ledger was built once and measured three times.

| Downloads | Lookup with buckets, ms | In the trie | Recording with buckets, ms each | Recording and merging |
|--:|--:|--:|--:|--:|
| 4 | 0.38, 0.45, 0.35 | 0.38, 0.25, 0.29 | 227 | 831 |
| 16 | 0.61, 0.63, 0.70 | 0.25, 0.22, 0.18 | 216 | 853 |
| 64 | 3.6, 4.0, 2.3 | 1.3, 1.6, 0.7 | 191 | 1,590 |
| 256 | 28, 18, 16 | not finished | 280 | not finished |

The costs:

- Each controller spends the difference of the last two columns, about 13 hours after the download. The benchmark commits each key alone and has no Raft log. The effect on other control commands was not measured.
- A merged subject takes 16 bytes before compression, against 8 and its share of a key.
- The downloads of the last 13 to 14 hours still cost a receipt up to 0.13 ms each. While trace lookups fail, that period grows.

### Review of the merge

A second model tested a leader crash and a late download during a merge, and restores between ledgers at different stages of a merge. No receipt changed, and the three controllers had equal tries. It found two other faults:

- `erasure.merge_bucket` counted as a request of a user. A controller whose diverged log held one stopped and told the operator to repeat it, instead of replacing its directory.
- A command read each leaf that it appended to, for a size that it did not use. A subject that every part holds adds 16 bytes a part to one leaf, so that read had no bound.

With 32 downloads of 400,000 subjects in one hour, the slowest command took 35 ms, and the last one, which scans the deleted keys of the hour, 24 ms. With 4 they took 58 and 13 ms. That is one run before the fix, in tmpfs on a busy host, without a Raft log.

## The fixture

A regenerated fixture listed its late download under `downloaded_exports`, and the test expects `unchecked_exports`. The writer waited for the next commit of any round, which could have started before the child span. Child and root then shared a round, so the child had the rider as its owner, and the receipt was right. Without any wait between the two, the same assertion fails. The writer now waits until the frontier covers each batch.

## Readers of `DELTA_LENGTH_BYTE_ARRAY`

PyArrow 24.0, Spark 4.1.2 and Polars (its Node.js binding, 0.18) return the same three ID columns for a part of 123,500 spans. Spark before 3.3 was not tried. In 12 alternating runs of `BenchmarkRender` on one core, the median is 1.98 µs a row against 2.57 in `PLAIN`, and the best 1.78 against 2.05. The file is 3% smaller. The encoding stays.

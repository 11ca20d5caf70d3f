# Queries for an incident

The figures are in [another entry](figures-while-regrouping.md#incident-queries). Options marked "on paper" were not built.

## Reading while storage cannot be read

On the fleet, every query failed for the nine minutes in which storage disks were limited to 1 MiB/s. The code had three causes:

1. A slow node makes progress, so no timeout ended its call before the 30 s of the query.
2. If storage lacked the offsets before the spill, the rows of the spill were discarded with the partition.
3. A frozen node cost 3 s for each copy and each retry, and again behind a relay, while the query held one of four slots.

| Option | Verdict |
|---|---|
| Keep the spill's rows in the failed result | Rejected on paper: the caller of a delegate reads a failed partition again, and would count them twice. |
| Read the spill of the failed partitions in a last pass at the coordinator | Chosen. A failed partition has no row in the result, so nothing repeats. |
| Shorten the wait only once replicas report lag | Rejected on paper: that report arrives with the summary of the same slow call. |
| A deadline for storage that the client can raise | Chosen, 5 s. The price is that a healthy scan of 10 s is partial until the client asks for more. |

With the deadline alone every query of an outage would take 5 s. A suspected node now gets 0.5 s and no retry, which gives 0.8 s for two frozen copies. A search took 1.5 s, twice that, presumably because it ran a second time without its share limit. Partial scans have slots of their own: beside 40 strict queries they took 1.0 s.

The first process test counted 0 spans and then found 3. That was the test: the batch was acknowledged, but not yet cut into the spill.

## Percentiles

A group keeps sorted 8-byte buckets: 17 bits of the double and 47 of count. That merges exactly, has an error of 1.6% for any sign and size, and needs about 10 MB for 4,000 services of 300 buckets. A dense array was rejected on paper, because one outlier would make it 512 KB. Exact percentiles would send every duration.

By service they cost 0.6 µs a span, against 0.13 µs without groups. In the profile, finding the group is 45% and the bucket 25%. Probably a page that is clustered by rider has few rows of one resource, so the memo of a page rarely hits. Grouping by the resource's dictionary ID, as plain counts do, is the next step and is not built.

The console first grouped log records by service and severity, which took 0.95 s on 5.2 million. A count by service (0.03 s) beside one of the errors (0.16 s) gives the same table.

## Slowest first

The cursor gains a duration that sorts before the time. Pages already store their longest span, so each batch of segments is planned with the duration of the current last row as a hint. Sorting pages by that maximum would end sooner, but needs it in the page summary.

## LogQL stages

| Option | Verdict |
|---|---|
| Filter at the coordinator | Rejected on paper: every line of the selector would cross the network, and counts could not use the engine. |
| A map of labels for each row on the replicas | Rejected on paper: it would move Loki's label rules into the engine, and build labels that no filter reads. |
| Resolve each label at its stage into a computed key | Chosen. Filters, groups, limits and masking stay as they are. |

The lines of an answer run the stages a second time, on maps. A test filters each line by all of its displayed labels, and found an older fault at once: `code_extracted` matched an attribute `code` that nothing had displaced, and so hid the parsed field.

Grafana was not available to run. The queries come from the source of its trace view and of its Loki data source. Older versions send `OR`, and the newest has a variant with `| logfmt | json | drop __error__`. The precedence of `or`, `and` and the comma follows Loki's grammar.

## Back without a URL

A search can name a person, so its history entry holds a random ID into the memory of the tab. Records are fetched again, so an erasure in between applies. The relative time range is fixed when the search starts. That also ended the changing bar width: 15 minutes are exactly 90 bars of 10 s, and a second reading of the clock, 1 ms later, chose 15 s.

# Running a round

[regrouping.md](regrouping.md) has the design. This entry has the decisions in `internal/regroup`. All times are from a machine whose 32 cores ran other work, at a load of 15 to 28.

## The lookahead

A linked record must stay if 9 values were acknowledged before it was sent. The driver first fixes the rows of a round from segments that exist, and then flushes every partition. A row in a segment was sent before that flush, so the flush covers every record that was acknowledged before it. No clock is involved.

After an outage of an hour, each of 120 rounds would send the link rows of that hour, and the backlog of an upgrade is 30 days. Beyond 1.5 GiB in a partition ([now 64 MiB](../measurements/rounds-on-the-fleet.md#overload-and-full-disks)), or while its storage lags, the lookahead therefore ends 2 minutes of arrivals after the round. That assumes that the collectors agree on the cluster uptime within 2 minutes. They extrapolate it while the controllers are down and go back together afterwards, so a source moves the arrivals before such a jump back by its length. Vectors of flushed offsets in the driver would be exact, but do not survive the failover that usually causes the backlog.

That move assumes that every partition ingests until the outage ends. One that fails with the controllers shows no jump, so its rows looked later than those of the others by the whole outage, and its lookahead ended after one segment. A row of a shared trace could so get one owner, and be erased with that person. At 1.5 GiB this took a long backlog; at 64 MiB any outage of a few minutes under load sufficed. The lookahead now also passes the round by 2 minutes of unmoved arrivals, or passes the uptime at which the clock resumed by as much. `TestLookaheadCoversAPartitionThatFailedDuringAControllerOutage` tries each minute of an outage of 30, and no lookahead exceeds what it needs by more than 6 minutes. Rejected on paper: widening the margin by the jump, which is again the whole backlog; and the same rule for a lagging replica, which without space would never supply it. A partition that resumes over 2 minutes after the controllers can still hide a part of the jump.

A join reads the lookahead after all traces of the round and keeps only the matches, so its length costs no memory.

## Link rows

The link row of a trace has the owners that its rows of that round got, and the number of rounds since its first. The join therefore needs only the newest earlier row, and a trace that lasts 12 hours does not cost 1,440 rows a round.

- The time of a row is its newest pending marker, or else a lower bound of its evidence. With the newest arrival, a delayed link tombstone would not settle a subject that a join had just copied.
- Replacing an erased subject by a pending marker was rejected on paper: discovery would count 8 values where 9 were acknowledged.
- The join reads only windows whose links cannot expire during the round. Otherwise it could copy a subject that discovery no longer finds.
- The first version dropped the subjects of a trace when it became shared. Its model test passed, but 3 seeds of the simulation found a digest in a source below the frontier after completion: discovery could not see that subject, so nothing settled it. Extra link rows now keep such subjects.

### Looking up 12 hours

A node of 28 looks up 340,000 traces a round in 12 blocks of 41 million link rows (`BenchmarkLinks`).

| | One block | Projected for the cluster |
|---|--:|--:|
| Searching the link index | 54 ms | 0.60 cores |
| With a Bloom filter of 14 bits a row | 22 ms | 0.25 |
| And prefetching its lines | 9 ms | 0.10 |

About 10 files of the open window add 0.04 cores. Each index block fills its part of the filter when it is first read, which takes 0.43 s for a block. The filters take about 900 MiB of a full node, and replace reading all indexes in every round.

## The exchange

Receivers pull. A source holds its slices, which its own input bounds, and a builder reads one shard at a time, so uneven owners cost no memory. A run beyond 384 MiB is sorted in parts. A key that fills twice the share of its shard continues in the next shards. Slices can exceed their input when rows repeat a large value that a page stores once; the attempt then fails and the next is a quarter of its size. The limit first doubled after each commit, and every second attempt failed.

[Slices](../../docs/internals/format/slice.md) are rows, because page encoding takes about 400 ns a row and would save 8 bytes. They carry fingerprints and dictionary IDs. The matcher sees only rows with an erased owner or older rules, and each distinct resource of a run for its inherited tokens.

| Change (`BenchmarkExchange`, lean rows, 3 concurrent runs of each) | Split | Fill | Bytes | Kept |
|---|--:|--:|--:|---|
| First version | 320 to 386 ns | 194 to 222 ns | 43.8 | |
| Offsets in the packed rows instead of a table | 336 to 388 | 218 to 222 | 43.8 | Yes: no gain here, but 32 ns in the profile of a cluster |
| Four numbers with a shared length prefix instead of varints | 369 to 396 | 193 to 202 | 44.6 | No |
| And no Huffman coding | 298 to 328 | 156 to 169 | 46.2 | Yes |
| And blocks of 20 KiB instead of 64 | 292 to 331 | 172 to 195 | 47.7 | No |

These are profiles of `tombline dev` under `tombline-load services --protocol grpc --gzip --rate 400000`, with a round each 10 s. Each is one run of 17.6 million lean rows, so a part of the difference is the load of the machine.

| ns a row | First version | Now |
|---|--:|--:|
| Sending traces and link rows | 50 | 46 |
| The join, its link run and its response | about 150 | 140 |
| Decoding pages and encoding slices | 473 | 348 |
| Filling the builder | 314 | 255 |
| Sorting and writing the run | 740 | 620 |
| Copying the run, symbols of the streams | about 85 | 66 |
| Total, without the sockets | 1,810 | 1,480 |

The target of 1,200 ns is missed. Decoding the pages and writing the run, which any regrouping needs, are about 750 ns; the rest of the profile is flat. Copying the symbols of a builder in the order of their IDs gave 252 ns instead of 255, and was removed. A row costs 58 bytes of network before the copy of its run: 44 in slices, 10 for traces and link rows, and 4 for owners.

## Failures

An attempt lives as long as one call of the driver, so the transport ends it within 5 s of silence. A disk that makes no progress for 10 s ends it too. Each error names a suspect. A node whose stream ends because its peer has failed waits a second before it reports, so that the cause arrives first. After two failures the next window avoids the suspect, for 2 minutes and twice as long each further time.

| Run on 3 processes | Result |
|---|---|
| Each node paused twice for 2.5 s, with erasures, a round a second | 19 rounds committed and 10 failed; counts verified |
| A backlog of 24 million rich rows, 32 cores | 3 rounds in 14 s, at most 2.2 GB resident |
| 24 million rows of e9dc277 in segments of up to 214 MB, 2 cores, a Go memory limit of 900 MiB | 5 rounds in 41 s beside the backfill, at most 877 MiB resident |

## Pacing

A task yields each millisecond, and sleeps instead beside a collector on at most two cores. After 8 s it stops yielding. I could not show an effect. Three nodes, each pinned to one core, had these ack p99 at 110,000 records a second; other programs used the same cores.

| | Three runs |
|---|---|
| No rounds | 72, 94, 119 ms |
| Rounds without pacing | 72, 101, 112 ms |
| Rounds as built | 68, 112, 187 ms |
| Sleeping 2 ms | 64, 110, 313 ms |

## An idle cluster

Closing the window whenever no rows wait would make a window for each trickle. Never closing it would leave `pending_compaction_bytes` above 0 for an hour. A window with a shard above 32 MiB closes; a smaller one stays open and merges its runs in place, which takes about half a second a shard.

# Where the slowest reads of a burst spend their time

`scripts/measure-erasure-burst --rate 250000` at `5a1fd2aa`, on four cores of an EPYC guest whose other cores were busy: p99 0.74, 4.8 and 0.58 s for 5,000 erasures, and no failure. Lookups stayed within 0.57 s. Eight more runs, at `258a0dd8` with timers in the scans, had 0.66, 0.67, 0.78, 0.84, 0.97, 1.07, 1.59 and 1.68 s. Their slowest scans worked for 0.6 to 1.3 s, some after up to 0.64 s of waiting for provisional entries. **The target of 1 s is missed in 4 runs of 11,** and was before with 0.76, 1.01 and 2.8 s. Nothing was changed for it.

The phases of each scan were also timed on three cores of a shared guest at a load of 100 to 125:

| Records/s | Slowest count, s | Its scans on the three nodes, s | Their wait for the head and for provisional entries, s |
|--:|--:|--:|--:|
| 170,000 | 1.5 | 1.3 to 1.4 | 0 |
| 200,000 | 3.3 | 1.9 to 3.0 | up to 0.04; up to 1.3 in the counts behind it |

The slow count comes five or six seconds after the burst, presumably when discovery appends its link tombstones. It examines the pages of those traces, while the next counts queue. Its profile is flat: of the CPU of all reads, about 22% decodes pages, 15% searches the indexes, 12% classifies traces and 11% reads the count index. No shortcut removes more than a fifth.

Two things add to it. A node shows no progress while it searches the indexes of a segment, so some scans were duplicated on the other replica, with a cold cache: 15% of the time of the slow scans in the first run. And the search for late links slows on the same busy nodes.

**Next.** Report progress during that search. Beyond that, the count needs the rows of each linked trace by second and service without their pages, which no index has.

## After the changes for late links

The same command, alternately at ad04c715 and f4496502, on four cores of a guest at load averages of 48 to 93 with stolen time. The p99 was 0.86, 4.4 and 22 s against 2.8, 28 and 31 s, and only the last run of the older build had failures, 19 of 225. The host decides these figures. They show that [waiting for a long queue](../decisions/late-links-under-overload.md#reads) has not made the burst worse, and not that the target is met. Progress during the search of a mask is still not reported.

# Leads that had never been tried

**Problem.** [The independent checks](../measurements/independent-checks.md#untried-leads) left observations without a test. Those that could lose data were tried first. These are the rest.

| Lead | Trial | Result |
|---|---|---|
| An ID that ends a list of 21 keeps its record | A value of 200 words and the ID, in the trace of that ID | **Real, fixed.** Lists of similar IDs had become mentions, which hid it: only a value of unlike elements reaches `listStems`, which read 16. Elements do not overlap, so digesting all is linear. Deleting the rule had failed no test. |
| `inspect` called an export part of a running node damaged | A filesystem that finishes or removes the part between two reads | **Real, fixed.** The audit read an unfinished file, and then missed the source that excuses it. It now reads the file again before it reports damage. Whether that was the original observation is unknown. |
| A replacement log that dies just after its promotion costs the quorum | `replacement-log-killed-at-its-promotion`, 44 seeds | **Real, stated.** Every seed had an outage until the node returned, and none lost a batch. The group then has four voters, two of them down. 5 s after the old one has left, the same kill stops nothing. Removing the dead voter first would close that window, but leaves two voters for the whole copy, and I4 forbids it. [Fixed since](replacement-log-costs-the-quorum.md). |
| A follower within its disk reserve got no snapshot | `snapshot-within-the-reserve`, 24 seeds | Not reproduced while storage keeps up. With a spill to copy, the refusal is intended, and `erasure-before-a-snapshot-on-full-disks` has it. |
| `ResetIfSlow` resets a whole HTTP/2 connection | Requests for HTTP/2 to both ports of a running node | **Not real.** The HTTP port responds only in HTTP/1.1, and the gRPC port serves no reads (415), so no read shares a connection. From reading alone we had first called it true. |
| `fetchTopRows` undercounts shared resources | `TestTraceCountsEachLargeResourceOnce`, with resources of 400 KiB | Not reproduced. Each large resource is charged once, as the result holds it once, and a result with too many is refused. |
| Exports probe every older shard after a rule change | An export of the newest 647,000 spans among 20 million records in 51 windows and 106 shards; three runs before an alias, then three after it, on a busy machine | **Real, small at that size:** 1.2 s and 4.9 to 5.4 CPU-s before, 1.5 to 1.7 s and 8.8 to 9.2 CPU-s after. The time grew by no larger a factor than [at 500,000 records](export-keeps-alias-linked-rows.md). 720 windows were not measured. |

**A wrong start.** The first version of the snapshot scenario killed its follower before that had a log, in 1 of 20 seeds. It now waits for an applied entry on each replica.

# Leads that had never been tried

**Problem.** [The independent checks](../measurements/independent-checks.md#untried-leads) left observations without a test. Those that could lose data were tried first. These are the rest.

| Lead | Trial | Result |
|---|---|---|
| An ID that ends a list of 21 keeps its record | A value of 200 words and the ID, in the trace of that ID | **Real, fixed.** Lists of similar IDs had become mentions, which hid it: only a value of unlike elements reaches `listStems`, which read 16. Elements do not overlap, so digesting all is linear. Deleting the rule had failed no test. |
| `inspect` called an export part of a running node damaged | A filesystem that finishes or removes the part between two reads | **Real, fixed.** The audit read an unfinished file, and then missed the source that excuses it. It now reads the file again before it reports damage. Whether that was the original observation is unknown. |
| A replacement log that dies just after its promotion costs the quorum | `replacement-log-killed-at-its-promotion`, 44 seeds | **Real, stated.** Every seed had an outage until the node returned, and none lost a batch. The group then has four voters, two of them down. 5 s after the old one has left, the same kill stops nothing. Removing the dead voter first would close that window, but leaves two voters for the whole copy, and I4 forbids it. |
| A follower within its disk reserve got no snapshot | `snapshot-within-the-reserve`, 24 seeds | Not reproduced while storage keeps up. With a spill to copy, the refusal is intended, and `erasure-before-a-snapshot-on-full-disks` has it. |
| `ResetIfSlow` resets a whole HTTP/2 connection | Reading only | True and intended: a reset of one stream leaves its bytes in the socket's queue. The limits page says "connections". |
| `fetchTopRows` undercounts shared resources | Reading only | It charges each large resource once, as the result holds it once. `TestTraceCountsEachLargeResourceOnce` has that rule. |
| Exports probe every older shard after a rule change | None | [Measured at 500,000 records](export-keeps-alias-linked-rows.md), and still not on a large store. |

**A wrong start.** The first version of the snapshot scenario killed its follower before that had a log, in 1 of 20 seeds. It now waits for an applied entry on each replica.

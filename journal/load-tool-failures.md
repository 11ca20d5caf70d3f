# The load tool under failures

Several fleet runs lost their figures: any timeout or signal made `services` exit without a report, and a lost generator machine made the counts of all generators with its seed uncheckable. The figures here are from three nodes and the generators on three shared cores.

## Nodes that do not respond

The sender did not spend a timeout on every batch, as we had feared. It tried a failed node with one real batch every 12 s, which is enough to set p99.9 to 10 s. Readers had no state at all and lost 4 s on each turn. Both now probe in the background. One node of three was paused for 60 s, with both versions side by side, once; these are the last 38 s:

| | Before | After |
|---|--:|--:|
| Failed attempts | 3 of 861 | 0 of 873 |
| Slowest ack | 10,078 ms | 94 ms |
| Failed read attempts | 31 of 109 | 0 of 76 |

Batches still go to a paused node until the first of them times out, as those of a stock client do. `verify` keeps sending for 30 s, because requests that wait in a paused process are what finds stale answers after it resumes. A node that responds with 503 and `Retry-After` stays in the rotation, although a load balancer might drop it by `/readyz`.

All generators also began at the first address, in the same order. Each now shuffles its list. The effect was not measured.

## Counts without a report

| Option | Result |
|---|---|
| A resource attribute for each generator | Multiplies the resources by 110. Not built. |
| Divide the hosts among the generators | Most services have three. Not built. |
| The generator in `thread.id` or a span ID | Points have neither. Not built. |
| The generator in the last digits of the event time | Changes no size, but the `regex` on `time` took 1 s for 148,000 spans. Not built. |
| Snapshots in a local file | Lost with the machine. |
| **Snapshots in the cluster, every 2 s** | Exact but for 40 to 50 s around the loss. After SIGKILL of one of three generators in a run of 90 s, 4.9 million records were compared exactly. |

A replay that the lost generator sends after its last snapshot can fall into an earlier period of the run, which then has records too many. We estimate that at under 1% of losses. The same false violation occurs if it keeps sending for 15 s while all its snapshots fail.

## Cost of the check

A count of 6.8 million spans by 10 s:

| Filter | Time |
|---|--:|
| `service.namespace`, a scan, formerly once for each seed | 600 to 690 ms |
| All services but those of phones, snapshots and `verify`, from the count index | 104 to 112 ms |
| None | 8 to 10 ms |

The count without a filter includes the records of the other tools. The second form projects to at most 300 CPU-s for 6 billion records, spread over all storage nodes.

## Cost of the generator

At 60,000 records/s over gRPC without TLS, gzip took 49% of the profile, generation 13%, and the scheduler and the transport most of the rest. The compressor is already at its fastest level, and any other would change the bytes that the servers inflate.

gRPC kept a buffer for each small write of the compressor. One write for each message gave 322k, 278k and 282k records/CPU-s, against 312k, 265k and 262k side by side.

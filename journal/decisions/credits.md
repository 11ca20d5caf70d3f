# Credits from a congested leader

## Problem

On 216 collectors, two groups collapsed without a fault, and received three times the bytes of a normal node. A refused body has already cost its way through the network. [The limits of each forwarder](overload.md#many-forwarders-one-leader) cannot help when each has less than one batch in flight. c46b1aa had credits against that; this is a smaller form of them.

## Design

A forwarder holds the batches of a partition whose leader states congestion, has refused one, is unknown, or has taken 0.4 s. One small call for each token then waits at the leader, and its grant releases up to 512 KiB. The leader bounds what it has granted and not yet proposed.

| In c46b1aa | Now | Why |
|---|---|---|
| One queue for a partition, with its own turns for tokens | One for each token, and the leader's `fairshare.Semaphore` | One rule for shares at every resource |
| The window counted batches without a grant too | Only granted ones | They wait behind the others, so the window drains more slowly anyway |
| Grants matched by forwarder and size | By ID, with the size in the batch | The two ends compute different sizes for a gzip body |
| Limits on the waiters at a leader | Removed, with those of the forwarder | Credit bounds both |
| A replica held a reservation during an election | The router polls, without bodies | Simpler; it costs a call for each waiting forwarder and replica every 150 ms |
| Every new leader announced itself | Only one that was elected | After a handover, the old leader redirects |

Followers now build the segment of a late leader after 15 s instead of 5, as there. With overlapping groups that loop would spread an overload to the neighbors. It is from the code, and was not measured alone.

[The fault runs](late-leaders.md#results) measure credits only together with the moves of leaderships. At 95% busy with a stuttering node there was no failed attempt, against 271 to 6,691. In a profile at 8,192 requests in flight on three nodes, reservations were 0.15% of the CPU time at the forwarders. That run had 94% of the records a CPU-second of one with 64 in flight, and 85% of its rate, including the retries after the end.

`tombline-load bench --only overload-http,overload-grpc` on three cores of a busy machine, twice each and not alternately: goodput at twice the peak was 98 and 105% over HTTP, and 79 and 90% over gRPC, which misses the target of 90%. A build from before credits and fair shares had 70 and 94% over gRPC. So a regression is neither shown nor excluded.

## A frozen leader

A batch that was sent to it fails after 1.5 s with an unknown outcome. A stock client then waited 2 s, so 3.5 s was the least, and 5 s if its retry met the same leader through another node.

- After 0.4 s without a response, later batches are held instead of sent, and never fail.
- The announcement of the new leader ends the wait for a silent one.
- After a failure that has taken 0.8 s, `Retry-After` is 1 s.

**Designed and not built: repeating the batch inside the cluster,** with a tag of its arrival in the log entry, so that the client sees no error. The old leader may [resend its overwritten entry](../../docs/internals/format/partition-log.md#overwritten-entries) at any later time. One arrival would then count its drops twice, or store twice a batch that is not deduplicated, unless the tags were durable.

With twelve collectors, the slowest batch after a freeze took 2.8, 3.0 and 3.2 s in single runs on a busy machine, against 3.6 s before. So 3 s is about met, not held.

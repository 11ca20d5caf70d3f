# Logging a batch where it arrives

## Problem

A stock client's batch is forwarded to the leader that its ID hashes to. That costs about 50 bytes a record, and pins load to that leader. The alternative commits only a binding of the ID at its owner, and the body in a partition that the receiving node leads. [An earlier prototype](messages-and-copies.md#timed-designs) made the two commits in a row, and doubled the median latency.

## Prototype

76e42cab also tries both commits in parallel. It is a best case: the binding is an empty batch, retries are stored twice, and a crash between the commits has no rule.

Six collectors with `GOMAXPROCS=1` and two storage nodes shared three cores of a busy machine, without regrouping. gRPC with gzip and no ingest ID, 200,000 records/s for 12 s, no retries, alternately three times, with exact counts.

| | Forwarded, as today | Binding, then body | In parallel |
|---|---|---|---|
| CPU of the collectors, ns a record | 4,895; 5,071; 4,914 | 4,839; 5,012; 5,143 | 4,897; 4,960; 5,247 |
| Bytes between nodes, a record | 191, 197, 196 | 150, 153, 153 | 154, 153, 154 |
| Ack p50, ms | 16, 17, 19 | 33, 31, 30 | 23, 23, 27 |
| Ack p99, ms | 35, 38, 47 | 69, 59, 56 | 36, 41, 52 |

## Decision

**Not kept.** The call to the owner remains, and a second log entry comes with it, so the CPU time is the same on loopback. At 3 to 9 ns a byte at each end, the 42 bytes project to 0.25 to 0.75 µs of the 32 that a record took on separate machines: 1 to 2%.

Only the parallel form keeps the p99. But then a duplicate is logged before its owner has refused it, so each cut would have to wait for the verdicts on its batches, and a new leader would have to ask for them again. I1 would no longer follow from one log.

**What it could still give is unmeasured:** a slow collector would get only bindings. Moving a leadership [adds 45% to one neighbor](late-leaders.md#left-open), whereas this would spread the same load over all collectors. Using it only for a congested partition would have that gain without the cost, but with all of the complexity. That was [built later](diversion.md).

## The rest of the append path

A profile with lean batches and erased senders had 19% of all CPU time in the leader's append. Inflating, parsing, matching, encoding and the builder were 18.8 of those points; claims, admission and the proposal the rest. `proto.Clone` is inside the Raft library, and 0.3%. With phone batches the claim was 2.7%, mostly reads of the idempotency index, applying entries 2.0%, and the Raft loop 2.9%.

| Change | Gain |
|---|---|
| A decoded entry no longer escapes to the heap | `BenchmarkApplyBatch`: 1,080, 1,328 and 1,395 ns before; 777, 993 and 1,206 after; no allocation |
| The members of a group wait on one channel instead of a `select` | At most the 1.2% that the profile of phones showed; not timed |

Neither is visible in the total. The estimate of 700 ns a record for this path was mostly matching.

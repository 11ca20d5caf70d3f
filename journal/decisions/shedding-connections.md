# Shedding connections instead of batches

## Problem

A saturated leader delays its partition for seconds, and a [handover](settling-handovers.md) moves all of its load at once, late and at a cost. A slow machine also delays the batches that it only receives.

The samples of 150 one-core collectors showed where their time goes. With under 8% stolen, one without a leadership was 41 to 49% busy, and one with a leadership 52 to 62%. With over 40% stolen, one without any was 84% busy. So receiving and following are most of the work, and receiving can move in small steps to any node.

## Options

| Option | |
|---|---|
| Send the new batches of a congested partition to another | Not built. Only the owner of an ID knows whether a batch is new, so it must still [commit a binding](local-log.md), and a rollback of that binding would store a retry twice. |
| Move slots | Copies gigabytes of idempotency records |
| Refuse at once | A stock exporter waits a second or more before its retry, which is longer than the queue |
| Fail the readiness check | All or nothing, and it would stop a rolling upgrade on Kubernetes |
| **Close connections after a response** | Kept. Nothing is refused, and a TCP balancer gives the sender another node. |

The controller decides, because only it knows the median: if all nodes are equally busy, none sheds. The rate is bounded, because a sender that dials the same node again only adds handshakes. Such a sender gains nothing. `tombline-load --routing balancer` emulates the other kind.

## Model

The model of [the handovers](settling-handovers.md#options), in which receiving is 35% of the work of a leader and a node has 16 connections. The usual leader is 72% busy. Three seeds; the differences among the rows with shedding are near the noise.

| A node sheds | Handovers a partition | Late leader | Late receiving node |
|---|--:|--:|--:|
| Never | 6.1 | 5.6% | 5.1% |
| From 75% and 10 points over the median, and while delayed | 3.0 | 2.8% | 1.6% |
| From 90% and 5 points, and while delayed | 5.0 | 3.9% | 2.7% |
| From 85% and 5 points | 2.0 | 1.6% | 1.2% |
| From 80% and 5 points (kept) | 2.0 | 1.9% | 1.1% |
| From 85% and 5 points, and while delayed, with the old handovers | 5.7 | 3.6% | 2.7% |

A delayed node is about to lose its leadership anyway, so it then sheds only while its probes are late.

## Measured

On 165 one-core collectors at 6M records/s, one run each, in this order on one cluster:

| Senders | Stored | Ack p50 | p99 |
|---|--:|--:|---|
| Round-robin, with erased senders, reads and erasures | 5.5M | 3.4 s | 18 s |
| Balancer, without erased senders | 6.0M | 49 ms | 2.3 s, and 0.2 to 1.2 s in each second after the first 20 |
| Balancer, with erased senders, without reads | 6.0M | 160 ms | 1.3 to 4 s |

The first row also differs in its reads and its cold start, so this does not isolate the gain. Sampled collectors received 7 to 147 requests a second, where each had 82 before.

On local processes, receiving is too cheap to matter. One of nine collectors with 30% of the CPU time got 428 and 571 requests instead of about 1,350, and the p99 was 80 and 74 ms against 85 ms and 6.1 s, on a noisy machine. With two weak collectors and one spare, one leader stayed saturated, and the balancer was worse twice: 12 and 4.4 s against 1.9 and 1.4 s. Those runs were also 5 points busier throughout, and I did not find out whether the host or the shedding caused that.

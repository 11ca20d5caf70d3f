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

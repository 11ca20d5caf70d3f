# Rolling upgrades and rotations behind a balancer

**Question.** The cluster version and the rotation of the secret had only been tested in parts: with one binary that pretended to be two, and with the project's own senders. Does a whole upgrade, with a rollback, lose anything when a real Collector sends through a balancer?

## The second build

| Option | Result |
|---|---|
| Two ranges in one binary (`Options.Release`) | Used in the simulation. It cannot show a forgotten gate, because the "old" node knows every command. |
| A build tag | Needs hooks with empty bodies in the product, for a test. |
| **`go build -overlay`** | Chosen. Two added files and four replaced strings, none in the product. The build fails with the name of a string that has changed. |

The second build proposes a new control command and calls a new method on every peer four times a second, from its start, so the gates refuse them throughout the mixed phase. After the finalization it writes segment frames with a version that the first build refuses.

**A mistake.** The first rotation test started its steps together with the load. Three restarts took 5 s, less than the load needs for its initial erasures, and it sent nothing. The steps now wait for the first batch, and each node stays down and then up for 3 s.

## Runs

Three nodes with all roles, 5 s rounds and 30 s windows, Collector v0.165.0 with a queue on disk, HAProxy 2.6.12 in TCP mode. Half of the records pass through the Collector. The machine was shared, with a load average of 65 to 100 on 32 cores. The *peak* is 15 s of a closed loop on an empty cluster.

| Test | Cores of the nodes | Records/s | Result |
|---|---|---|---|
| Upgrade | shared | 4,000 | Passed: exact counts, 0 violations, 110 erasures in the history |
| Rotation | shared | 4,000 | Passed: exact counts, 0 violations. The certificates between nodes change at `activate`. |
| Upgrade | 3 | 391,000, 70% of the peak | **Failed.** All steps ran, and the 40.9 million records of the direct senders were verified, 29 s behind their schedule. Three minutes after the load, the Collector had delivered 15.1 of 32.8 million spans. The history was not checked. |
| Rotation | 1 | 88,000, 70% of the peak | **Failed** after `activate`: the count of the senders timed out for three minutes. |
| Upgrade | 1 | 99,000, 70% of the peak | Stopped after 11 minutes, before the finalization |
| Upgrade | 3, shared with the next run | 64,000, 25% of the peak | Passed: 9.1 million records and points exactly through the Collector, 0 violations. Ack p99 733 ms, erasure p99 82 s. |
| Rotation | 3, shared with the previous run | 73,000, 25% of the peak | Passed: 10.0 million exactly, 0 violations. Ack p99 778 ms, erasure p99 48 s. |

In the first failure the Collector logged no drop, and the cluster was still storing about 120 batches a second. That fits its default of 10 consumers, each with one batch of 500 in flight, so the test now sets 64. That run's queue was never drained, so it proves nothing about loss.

On one core the nodes were saturated. The newest regrouped arrival was over four minutes old, and erasures took about a minute. A peak of 15 s omits most of the cost of rounds, scrubs and reads, so 70% of it is probably more than the cluster sustains. **A pass at 70% of the peak is still missing.** It needs a peak that includes those costs, and idle cores for the generator and the Collector.

## At 70% of a sustained peak

The peak is now the CPU time that the nodes get in a closed loop, times the records a CPU-second of all passes. It is about 60% of the rate of that loop. Every load stops before the counts, and a failed step no longer skips them. The second build also has a new matcher, from the third row on. The three nodes shared two cores, of which the host took 0 to 60%, changing by the minute.

| Test | Records/s | Consumers | Result |
|---|--:|--:|---|
| Both | 135,000 and 150,000 | 64 | Failed before the counts: an erasure took over three minutes. The peak had assumed two whole cores, and the nodes got 0.8. |
| Rotation | 55,000 | 64 | Passed: 12.6 million exactly, 0 violations |
| Upgrade | 64,000 | 64 | Failed: an erasure waited three minutes for [the scan](../decisions/matcher-upgrade-scan.md). 13.7 million exactly through the Collector and 0 violations; the direct senders were not counted. |
| Upgrade, three runs | 151,000 to 162,000 | 10 and 64 | Stopped, one after a failed erasure. The peak was measured on an idle host, which then took half of the CPU. |
| Upgrade | 91,000 | 10 | Passed: 40.9 million exactly, 0 violations. The scan was starved, and the senders ended 52 s behind. |
| Rotation | 146,000 | 10 | Passed: 38.8 million exactly, 0 violations. Ack p99 1.6 s, erasure p99 52 s. |
| Upgrade | 145,000 | 10 | Failed: a check that I had added scanned all log records and timed out, and its retries saturated the nodes. Three minutes after the load, 20.4 of the Collector's 30.0 million spans were stored, and I stopped it undrained. The other five counts were exact. |
| Upgrade, with that check by trace ID | 118,000 | 10 | Passed: 42.0 million exactly, 0 violations. Ack p99 9.4 s, erasure p99 121 s; the senders ended 1.2 s behind. |
| Upgrade, everything on one core beside a busy loop | 4,000 | 10 | Passed in 265 s. Erasure p99 79 s, against a timeout of 180. |

The peak omits the reads, exports and second erasure a second of the history, so the nodes were saturated at 70% of it. Nothing was lost, but the latencies are far from their targets. A Collector with 10 consumers fell 1 to 2 minutes of delivery behind; 64 had hidden that, so the test has the default again.

**A wrong guess.** Old erasures had the reason "the controller is committing the completion" for minutes, which looked like a stall of the leader. The status ignored derived links, for which an erasure needs one more sweep on every node. It now names those consumers. In 30 samples under overload, none had that reason.

A refused binary takes 30 s to exit after the finalization. It was [fixed later](../bugs/markers-and-refused-binaries.md).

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

# Spare collectors and chains of handovers

## Problem

A leadership [adds 45% to the collector that takes it](late-leaders.md#left-open). From about 65% of the peak, that node was overloaded for as long as the fault lasted.

On separate one-core machines the fault is ordinary. Of 150 collectors, 10 to 15 were 90 to 100% busy at any time, because their hosts withheld 25 to 60%, while the median was 57% busy. Waits of seconds came from leaders at 99 to 100%. A stolen third alone left the p99 at 80 to 150 ms. One period with 300 to 860 ms looked like that cause, but coincided with 46 to 61% of stolen time on the load generators.

## Options

| Option | A loss adds | Cost without a fault | |
|---|---|---|---|
| Two partitions a collector | 22% to two nodes | [9 points of each machine](slow-collectors.md#options) | Rejected |
| [Log a batch where it arrives](local-log.md) | Almost nothing | A second commit. A socket write or read costs 0.13 ms on those machines, and a byte only 5 ns. | Rejected |
| The same, only for a congested partition | Almost nothing | None | Not built: a binding that a rollback loses would let a retry be stored twice, unnoticed |
| Move slots | Almost nothing | None | Copies gigabytes of idempotency records |
| **Fewer partitions than collectors, and chains** | Nothing to any leader | By the model, 7% more work on each leader; no more in total | Kept |

## Design

One collector in seven leads no partition. A leadership that must leave its node pushes the receiver's own on to a follower of that partition, and so on, until a node with CPU time takes the last. That adds no Raft group, message or commit.

| Part | Why | By itself |
|---|---|---|
| Logs overlap pseudorandomly | A chain must lead from every node to a spare one | In the model, with a tenth spare among 10 to 180 collectors: 1 to 4 handovers for the first fault, and up to 9 for the last spare node |
| An elected leader reports at once, and the controller asks each outgoing leader for a heartbeat | Among 1,000 nodes, heartbeats are 4 s apart and a node is down after 16 s | A chain ended 0.1 to 0.4 s after the election, among 12 to 20 nodes |
| A follower campaigns 1.1 s after the last message | Beside a standby only one can win, and it drew 1.0 to 1.9 s | In virtual time, 7 of 20 elections took 1.4 to 1.9 s, and now none |
| A leader above 85% moves to a spare node | The slowest machines become the spare ones before they are late | Only a model test |
| `rebalanceReplicas` compares zones before nodes | It was 11% of the controller leader of 260 nodes | A plan for 600 nodes after 40 losses: 47 ms to 7 |

## Wrong guesses

- **A tenth is enough.** The slow machines alone use that up.
- **Any spare node can lead.** Among 56 machines, the spare ones were the slow ones, 70 to 90% busy without a leadership. They got one, and stayed at 100% for 30 to 45 s, with 96 handovers in 170 s and a p99 of 2.9 s. Others were 45% busy with one. A chain now ends at the nearest node that is predicted to stay under 70%, or else under 85 to 90%, even if it then leads two.
- **A receiver must be predicted under 90%, or a log moves.** The two rules had different conditions, so a replica at 55% prevented both, and a leader stayed at 100% for 200 s. After 16 s of delay the prediction is now put to the test.
- **A new leader is late only if it is slow.** It inherits a backlog, so it counted as delayed, and was no spare node for a minute. Its first 8 s are now ignored.
- **Several late collectors mean saturation.** Not while the median machine has a quarter of its time idle. In one run a stutter lasted its whole 18 s; this is the likely cause, and its logs were not kept.

The second and the last correction have model tests, and have not run on separate machines.

## Results

`scripts/measure-collector-faults --collector-count 9 --cpu-share 0.22 --emulate-machines --rate 165000`, with erased senders and without regrouping, on three cores of a busy machine. 03aa1fb1 with 9 partitions and with its default of 8, alternately three times, with exact counts. The collectors were 65 to 74% busy. The limiter stops a process in steps, so the p99 is high without any fault.

| ms | No spare collector | One |
|---|---|---|
| Before the fault, p99 | 77 to 187 | 99 to 150 |
| Stutter, p99 after 5 s | 3,720; 3,720; 748 | 228; 1,134; 405 |
| Stutter, slowest | 12,449; 4,273; 1,753 | 2,876; 3,647; 3,238 |
| Freeze, p99 after 5 s | 1,619; 578; 1,438 | 252; 173; 272 |
| Freeze, slowest | 3,720; 2,876; 3,870 | 2,819; 2,553; 2,933 |

**150 ms within 5 s is missed here.** A stutter is found after about 2.5 s, its handover waits for a pause of up to a second, and the backlog then takes 1 to 3 s. The remaining collectors also take the requests of the faulty one, an eighth more.

Two of 14 collectors were killed 15 s apart, at 67% busy, in one run with exact counts. The slowest batch took 2.2 s, and the p99 of the 25 s after the first 5, which include the second loss, was 352 ms, against 247 before.

With 15 collectors that were 76% busy, on the same three cores, neither form recovered: 5,528 and 3,238 ms, one run each, from 1,007 and 421 before the fault.

Two comparisons on a 32-core guest decided nothing. Its CPUs waited up to 576 s for their host in a run of 48 s, and the collectors were only 39 to 65% busy. At such loads the old design held too: 55 to 116 ms in its quieter runs.

| Zone cut for 60 s, one run each | Result |
|---|---|
| `--fault cut`: 12 collectors at 64% busy, with a controller and a storage node of that zone | Full goodput, exact counts. The p99 was 2.5 to 6 s for 13 s of the cut, and back under 100 ms 7 s after its end. |
| 18 collectors at 70% of their peak, senders that also call the zone, no erased senders | At least the offered rate from the first measurement, 23 s after the cut, and 100% from 90 s on. The p99 was not recorded. |

## Left open

- Clusters of up to 6 collectors have no spare one, and closed groups of three from earlier releases reach one only after a replica has moved.
- A slow machine still receives requests. `GOAWAY` was not built, because a round-robin client connects to the same address again.
- A slow follower becomes the standby only after a stall of 50 to 100 ms.
- The prediction assumes that a leadership is 45% of the work on every machine.

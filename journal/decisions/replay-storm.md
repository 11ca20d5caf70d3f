# Live traffic beside a replay storm

**Problem.** While gateways replayed batches of 8,000 records under one token, live traffic under another got 42% of its rate. `tombline-load bench --only replay-storm` reproduces it: 46% on 0.3.0, with a median acknowledgement of 4 s.

## Causes

1. The round robin of the receiving node charged a request at most 512 KiB, and six times its gzip size. A replay of 1.2 MB was undercharged 2.3 times, and a live batch overcharged 1.5 times. So shares did count requests more than cost.
2. A live request waited for a full window like any other, and the storm's requests fill it while their leader stalls.
3. The leader served its memory and its decoders in arrival order.
4. The storm drives the backlog of the segment builder to its limit, and there every caller waits for a whole build, a second or more.
5. Only the decoding was bounded by the cores. After a stall, ten replays were matched and encoded at once, and 76 goroutines were seen at the mutex of the segment builder.

## Design

`base/fairshare` is one semaphore for the window of the receiving node, and the memory and the cores of the leader. It charges the decompressed size plus 4 KiB, and serves the caller with the least recent usage. A *light* caller, below 80% of the highest usage, also has a small reserve. It replaces the round robin and the leader's separate count of offered bytes.

While another caller is active, one that is not light stops at half of each backlog limit. The builder still has a range in hand, and the other half is left to light callers. A single caller keeps the whole limits.

## Steps

Single runs, three nodes on two cores of a machine with a load average of 50 to 120, so only large differences count. The first three rows had a peak from 8 s, which buffers inflate, and so offered more live traffic.

| Change | Live records that pass | Live p50, ms | Failed attempts |
|---|--:|--:|--:|
| None | 34% | 4,450 | 3,930 |
| True cost and a reserve at the receiving node | 66% | 1,620 | 3,470 |
| And fair memory and decoders at the leader | 60%, 54% | 2,360, 2,550 | 5,460, 5,410 |
| And half of the backlog, a longer decay, and a reserve that is counted apart | 97% | 307 | 307 |
| And the core held until the proposal | 98% | 163 | 0 |

**Wrong guess:** that charging the true cost would be enough. The bottleneck is the builder, and no order at the entrance helps while it stops everyone.

**Wrong guess:** one decay time of 1 s. During a build the flood's usage decays, so the live caller became the heaviest and was stopped. A long time alone has the opposite fault: a new flood has priority until it has caught up with the steady usage of live traffic. Usage now decays in 4 s under contention, and otherwise in 0.25 s. The second flood of a contended node still has that advantage, for about a second.

**Wrong guess:** a reserve on top of the limit. The window shrinks below what stalled requests hold, and then nothing is left. The reserve has its own count.

A gzip body now reserves its estimated rows before it is inflated. It used to take them afterwards without waiting, which fails whenever the budget has a waiter, and was then inflated a second time by its forwarder.

## Result

`16d2240f`, which also has the leader's credits, alternately with 0.3.0. Three nodes on two cores that other programs also used, at a load average of 50 to 90; no idle machine was available. Live traffic is 30% of each program's own peak, and all stored counts were exact.

| | 0.3.0 | `16d2240f` |
|---|---|---|
| Peak, 1,000 records/s | 378, 419, 368 | 553, 546, 395 |
| Live records that pass, % | 41, 28, 32 | 99.6, 98.0, 99.6 |
| Live p50, ms | 5,980; 7,740; 7,150 | 112, 367, 195 |
| Live p99, ms | 21,700; 19,600; 21,200 | 602; 6,870; 4,910 |
| Failed live attempts | 3,720; 3,530; 3,720 | 0; 1,140; 214 |
| Goodput of both, % of peak | 77, 53, 64 | 106, 82, 86 |

**The p99 is not yet low.** In the second and third run, live traffic was refused for a few seconds, mostly for a full queue. It was then about 35% of the goodput. The likely cause, not verified, is that the cores stalled for longer than such a caller stays light: about 1.6 s, and less the nearer it is to its share. Shorter builds would shorten those stalls.

Goodput of one token at twice the peak (`--only overload-http`), on the same cores at a load average of up to 120. The runs are too few and too noisy to rule out a loss, and need repeating on an idle machine.

| Build | % of its peak |
|---|---|
| 0.3.0 | 129 |
| Before the fair semaphore | 115, 95 |
| With it | 90, 100 |
| With it and credits | 100, 84, 82, 97, 90 |

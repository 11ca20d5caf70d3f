# Erasures and the cluster status on hundreds of nodes

## A burst

On [185 nodes](rounds-on-the-fleet.md#faults-on-185-nodes), 20,000 erasures at once took 18 minutes, the controller leader changed and the counts became lower bounds. That cluster was also overloaded, and its logs are lost.

| What grew | Evidence | Change |
|---|---|---|
| Link tombstones × nodes, on the leader. A backlog was 2,048 sequences, but one holds 1,024 links. Deltas of 1 MB missed the parent's 250 ms, so the node asked the leader. | `read_delta` was 44% of its profile | Volume also selects the narrow tree. The leader limits what it gives other nodes. |
| A lookup of a link tombstone decoded 1,024 | 48 and 63% of two storage profiles | It decodes one: 16 to 18 µs instead of 58 to 67 in `BenchmarkLinkLookupInABurst`, three alternating runs. |
| Erasures × nodes, as JSON, under one timeout of 3 s | The fleet's log | Binary lists. A node that is up has 30 s, and is asked again after a failure. |
| A node could list 8 million rows divided by the nodes, which is 10,000 at 830. One more truncated every erasure to an equal share. | 70 to 75% of the listed counts were lower bounds, without any timeout | Nodes with more divide the remainder, and only the largest erasures are truncated. |
| Traces × storage nodes: 77 MB of base64 for each 32,768 traces at 110 nodes | From the code | Binary, at 32 MiB/s for each core of the leader: by calculation 19,000 traces a second there. |
| Each log replica decoded each erasure entry in its apply loop | 15% of a short collector profile | Only if it lacks the tombstones. |

42 single-role processes on six cores that other programs also saturated, with tmpfs disks and rounds every 10 s. The load was `tombline-load services --protocol grpc --rate 80000 --riders 40000 --duration 120s --burst 20000 --burst-time 70s`, which yields about 490,000 link tombstones. The runs alternated. The later builds also have unrelated changes, and only the lookup was measured alone.

| | Before (26f2259) | After |
|---|---|---|
| Burst completed, s | 215, 200, 191 | 116, 95, 139 |
| Lower bounds among 1,000 listed erasures | 699, 745, 745 | 0, 0, 0 |
| Storage CPU of the whole run, s; not read in the first | 473, 521 | 303, 306, 282 |
| Controller CPU, likewise | 36, 41 | 24, 23, 23 |
| Ack p99, ms | 1,588, 430, 257 | 382, 173, 578 |

The acknowledgements follow the other programs, so these runs do not show whether a burst spares them. The change of the leader did not reproduce. A few heartbeats failed in three runs. The one that we examined had spent its timeout collecting its report, which no longer counts.

**Wrong guess.** [An earlier entry](bursts.md#not-built) dismissed the selective decoding by the hottest rider, whose entries have one header. Those of a burst have hundreds.

**What is left.** Every node stores every link tombstone, and every storage node gets every trace. Beside a sweep, discovery had 11% of a storage node's profile, and took about 10 s for 30,000 traces. A cache of decoded entries was rejected on paper: they take 90 KB each, and a large burst would miss it.

## One lagging partition

On 254 machines, three partitions lagged by more than 8 s for minutes. Each pass timed out, and the next asked them for a later entry and a later cut, so up to 81 sequences stayed open. None of these changes was timed on a fleet:

- A pass waits a minute, and names the partition as the blocker after 8 s.
- All partitions are asked at once, and each leader fetches the tombstones then, instead of after its heartbeat.
- A node whose read has failed is tried last for the rest of the pass.
- The pause after a pass ends 10 s after its start, so a slow pass is not paid twice.

Link entries and acknowledgements still travel with heartbeats, up to 4 s each at 1,000 nodes.

## The status after a failover

At 808 nodes a new leader reported 267 nodes as recovering and the data as unavailable. Its planner already waited for every node, so only the answer was wrong.

| Option | Verdict |
|---|---|
| 503 until every node is up or down | The dead leader takes 16 s to count as down, when an operator needs the status most. |
| Count silent nodes as up | It could say `safe` after the loss of a zone. |
| A state `unknown`, and only known faults | Chosen. |

From 32 nodes on, each also probes all controllers about every 16 s, so that a new leader needs no handshakes. That gain is not measured.

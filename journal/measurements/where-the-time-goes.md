# Where the time goes on 500 machines

## The question, written before the cluster

On 500 machines, f78baa34 acknowledged 3.1M records/s with a p99 of 289 to 534 ms, on collectors that were 60% idle. One machine has 50 ms. At 10M it stored 7.8M, and its rounds fell behind while the storage nodes were half idle. Processes on one machine show neither: they have no stolen time, no tunnel, and too few peers for delegates of two levels.

1. Which phase of an acknowledgement makes that p99: the forwarding hop, the commit delay, the fsync, replication, the commit of late links through the delegates, stolen time or the tunnel?
2. When do half, 90% and the last of the machines finish each phase of a search, a round, a read and an erasure, at 3.1M and at 10M, and with faults? What do they do until then, and why is the last one last?

The tail is a maximum over all machines, so only the largest cluster that can be had answers this. A cluster of 10 comes first, only to test the recorder on virtual machines.

## Method

**1,000 machines were refused, so this is 500,** the most that could be had, with half of the target of 20M records/s. They ran f78baa34 with the [phase traces](../../docs/internals/phase-traces.md) and no other change: 283 collectors with 243 partitions, 175 storage nodes and 15 query nodes of one core, 3 controllers of eight, and 23 generators and a prober of four. The senders are stock gRPC exporters behind a balancer. The prober files erasures, reads, exports, and runs `verify` and phones. A window lasts 48 s. This is not day 30: the cluster started empty, had under 4,000 tombstones of subjects, and made only a few small exports, which were not timed. Both clusters cost 215 core-hours.

The machines share their hosts, which stole a tenth of the median collector and up to 60% of the worst. Their processors can differ by a factor of 2, and their traffic passes through a tunnel on their own core. **Each run was made once,** in the order a, e, b, c, d. An earlier cluster of the same size stored only 7.8M in run b, with a p99 of 19 s, so a change needs its baseline on the same machines. The recorder took 0.8% of a core, and the spans about 1% of a collector's process. A quarter of the batches are sampled, and a twelfth at 10M. [The output of the script](where-the-time-goes-in-full.md) has all phases.

## The job and its limit

| Run | Offered, records/s | Stored | Last ack, s | Ack p50; p99 | Lookup p50; p99 | Failed reads | Erasure p50; longest | Elections |
|---|---|--:|--:|---|---|--:|---|--:|
| a | 3.1M with erased senders, 130 s | 399M | 131 | 67; **374 ms** | 0.20; 1.5 s | 0 of 143 | 29; 39 s | 167 |
| d | The same, 70 s, beside the backlog of c | 215M | 70 | 60; **326 ms** | 0.40; 2.1 s | 0 of 76 | 32; 45 s | 60 |
| e | 3.1M without them, 45 s | 139M | 45 | 34; **198 ms** | 0.20; 1.3 s | 0 of 50 | 26; 36 s | 47 |
| b | 10M without them, 100 s | 1,000M | 111 | 51 ms; **2.1 s** | 0.34; 7.9 s | 0 of 110 | 60; 82 s | 302 |
| c | 10M with them, 150 s, and faults | 1,393M | 185 | 0.75; **24 s** | 1.9; 16 s | **214 of 378** | 124; 172 s | 681 |

In c, a collector lost power at 65 s and a storage node at 90 s, each for 15 s, and the controller leader was killed at 115 s. **c1** is its seconds 10 to 65, before any fault, and **c2** the rest. A lookup is the slower of those by trace and by rider. **The counts of all five runs are exact,** 3.3 billion records and points, and `verify` and the phones found no violation. No node crashed.

| What | Took | Limit | How the limit was counted |
|---|---|---|---|
| The 1,000M records of b | Acknowledged in 111 s, regrouped in 157 s, of which 30 are `regroup_delay` | 74 s, or 13.6M/s | Storage is the tighter role. It regrouped 1,206M rows in 12,400 busy core-seconds, idle overhead included, and has 153 cores after stolen time. A record is 1.1 rows. |
| The 1,393M of c | Acknowledged in 185 s. **0.003% were regrouped by 150 s.** | 102 s, without the scrubs | The same |
| The collectors alone | 10M/s in b, 9.8M/s in c1 | 25M/s; 19M/s with erased senders | A line through 3.1M and 10M: 59 cores, and 7.7 or 9.9 for each million, of about 248 |
| An acknowledgement at 3.1M, p99 | 198 ms; 326 to 374 with erased senders | 55 ms; about 65 | The p99 of the commit delay, 38, and the medians of all other phases, 17. A late link adds at least one round trip and a commit. |
| A search for late links, median | a 0.35 s, b 4.8 s, c1 12 s | 0.04; 0.04; 0.34 s | Every machine as fast as the median one, in each phase |
| A round of about 70M rows in a | 10 to 20 s | 5 s | The same, without a flush |
| The fan-out of a lookup, median | a 121 ms, b 234 ms | 12; 18 ms | The same. The ledger head adds 18 and 13 ms. |
| An erasure, median | a 30 s, b 58 s, c1 146 s | About 8 s | An estimate: a cut of 3 s and a sweep of 1 s, for the subject and again for its links |

a, e and b together took a CPU-second of the nodes for **61,000 records,** through their last round and with the pauses between them, and a busy core-second of their machines for 26,000.

| Busy cores, of 283 and 175 | a | e | b | c1 | c2 |
|---|---|---|---|---|---|
| Collectors: process; outside it; stolen | 34; 55; 37 | 29; 53; 37 | 59; 76; 33 | 71; 85; 37 | 67; 83; 38 |
| Storage nodes: the same | 26; 23; 19 | 18; 22; 18 | 38; 31; 23 | 35; 23; 17 | 72; 32; 19 |

## Searches, rounds, reads and erasures

Each time is the median over the phases of that run, in seconds from the start of the phase. The shares are those of the whole machines until 90% had finished, so they include all other work. *Sending* is the time outside the process, mostly the tunnel and the kernel, and the system calls that the profiles do not charge to the disk: two thirds on collectors, one third on storage nodes. *Stolen* is the wait for the host. [The manual](../../docs/internals/phase-traces.md#the-table-of-a-run) defines the causes.

| Phase | Run | Count | Half; 90%; last, s | % computing; sending; disk; stolen; waiting | Why the last was last | Its % stolen; idle |
|---|---|--:|---|---|---|---|
| **Search:** newest links from the leaders | a | 230 | 0.01; 0.02; 0.13 | 10; 24; 3; 10; 53 | stolen 66%, new leader 21% | 29; 26 |
| | b | 62 | 0.01; 0.04; 4.1 | 18; 34; 3; 9; 35 | new leader 92%, busy 3% | 19; 12 |
| | c1 | 20 | 0.11; 0.65; 8.9 | 23; 37; 4; 11; 26 | new leader 80%, busy 10% | 21; 10 |
| | c2 | 25 | 0.15; 0.56; 7.7 | 21; 36; 3; 11; 28 | new leader 72%, stolen 12% | 22; 8 |
| link rows from storage | a | 230 | 0.02; 0.04; 0.13 | 18; 17; 5; 10; 50 | stolen 75%, waiting 14% | 46; 11 |
| | b | 62 | 0.02; 0.06; 0.25 | 15; 27; 6; 16; 35 | stolen 82%, waiting 13% | 47; 12 |
| | c1 | 17 | 0.16; 0.22; 1.1 | 34; 17; 5; 9; 34 | stolen 76%, busy 24% | 41; 1 |
| | c2 | 20 | 0.95; 2.0; 5.6 | 38; 22; 7; 11; 21 | busy 65%, stolen 30% | 31; 4 |
| **Round:** flush | a | 4 | 1.8; 2.7; 3.5 | 9; 23; 3; 10; 55 | waiting 75%, new leader 25% | 14; 46 |
| | b | 6 | 2.3; 3.1; 3.7 | 16; 31; 3; 9; 41 | new leader 67%, waiting 33% | 17; 15 |
| | c1 | 2 | 2.2; 3.4; 12 | 21; 36; 3; 9; 32 | new leader 100% | 19; 9 |
| | c2 | 3 | 2.4; 3.6; 5.8 | 21; 35; 3; 10; 31 | new leader 67%, stolen 33% | 24; 1 |
| scan | a | 4 | 0.14; 0.30; 0.92 | 30; 22; 7; 13; 27 | stolen 50%, busy 50% | 28; 0 |
| | b | 6 | 0.33; 0.66; 1.2 | 41; 24; 12; 12; 11 | busy 67%, stolen 33% | 20; 8 |
| | c2 | 3 | 0.84; 1.8; 3.7 | 42; 22; 7; 11; 18 | busy 100% | 15; 0 |
| join | a | 4 | 0.88; 1.6; 1.9 | 17; 27; 4; 15; 36 | stolen 75%, busy 25% | 35; 4 |
| | b | 6 | 1.0; 1.3; 2.0 | 26; 27; 7; 14; 25 | stolen 83%, busy 17% | 30; 6 |
| | c2 | 2 | 2.8; 3.5; 6.3 | 26; 25; 5; 12; 32 | stolen 50%, busy 50% | 33; 9 |
| split | a | 4 | 0.90; 1.2; 1.8 | 25; 18; 6; 10; 40 | busy 100% | 13; 9 |
| | b | 6 | 1.1; 1.7; 2.8 | 34; 18; 5; 10; 32 | busy 83%, stolen 17% | 17; 2 |
| | c2 | 2 | 1.8; 4.1; 8.6 | 39; 21; 7; 11; 21 | busy 100% | 16; 0 |
| collect | a | 4 | 1.4; 1.7; 2.0 | 12; 28; 7; 16; 37 | stolen 50%, busy 25% | 31; 9 |
| | b | 6 | 1.7; 2.1; 2.2 | 15; 30; 6; 19; 30 | stolen 67%, busy 17% | 29; 19 |
| | c2 | 2 | 1.3; 1.9; 2.4 | 39; 28; 8; 16; 10 | stolen 100% | 61; 0 |
| build and copy | a | 4 | 1.6; 2.3; 3.6 | 35; 26; 9; 12; 19 | busy 75%, stolen 25% | 23; 4 |
| | b | 6 | 2.0; 2.8; 4.7 | 35; 26; 11; 13; 15 | busy 50%, waiting 33% | 17; 14 |
| | c2 | 1 | 2.4; 4.2; 9.2 | 40; 22; 6; 11; 21 | busy 100% | 15; 0 |
| **Read:** lookup | a | 599 | 0.01; 0.03; 0.10 | 13; 24; 5; 15; 44 | stolen 66%, waiting 17% | 43; 21 |
| | b | 393 | 0.02; 0.06; 0.20 | 22; 24; 6; 14; 33 | stolen 66%, busy 14% | 36; 15 |
| | c1 | 37 | 0.03; 0.61; 1.3 | 16; 16; 3; 9; 56 | waiting 57%, new leader 19% | 11; 54 |
| | c2 | 107 | 0.06; 0.26; 0.50 | 33; 25; 7; 13; 22 | busy 41%, stolen 30% | 23; 13 |
| search | a | 42 | 0.05; 0.09; 0.19 | 15; 15; 5; 10; 56 | stolen 71%, waiting 21% | 46; 21 |
| | b | 26 | 0.02; 0.08; 0.18 | 10; 17; 4; 12; 57 | stolen 62%, waiting 31% | 34; 21 |
| count | a | 39 | 0.51; 0.56; 0.67 | 11; 14; 4; 10; 62 | stolen 56%, waiting 36% | 30; 41 |
| | b | 28 | 0.03; 0.07; 0.24 | 32; 22; 9; 12; 25 | stolen 50%, waiting 25% | 26; 19 |
| **Erasure:** readers | a | 36 | 1.2; 1.9; 3.6 | 8; 18; 3; 12; 59 | stolen 50%, waiting 44% | 17; 68 |
| | b | 28 | 1.7; 3.0; 4.1 | 14; 25; 4; 12; 45 | waiting 54%, stolen 36% | 15; 61 |
| | c2 | 25 | 1.3; 2.0; 6.2 | 21; 28; 4; 12; 35 | waiting 76%, stolen 24% | 11; 71 |
| logs and spill | a | 36 | 4.4; 5.5; 7.2 | 8; 22; 3; 13; 54 | stolen 53%, waiting 39% | 26; 42 |
| | b | 28 | 6.2; 7.4; 11 | 15; 30; 3; 12; 39 | new leader 57%, waiting 29% | 17; 36 |
| | c1 | 18 | 5.7; 8.2; 15 | 19; 34; 3; 13; 31 | new leader 61%, stolen 22% | 20; 21 |
| | c2 | 25 | 5.7; 8.2; 14 | 17; 33; 3; 13; 34 | new leader 48%, waiting 40% | 17; 30 |
| discovery: leaders | a | 15 | 1.7; 2.7; 3.4 | 10; 23; 3; 10; 55 | waiting 67%, stolen 33% | 15; 53 |
| | b | 7 | 2.7; 3.5; 7.9 | 18; 33; 3; 8; 38 | new leader 100% | 18; 17 |
| | c1 | 4 | 0.27; 1.3; 9.4 | 20; 34; 3; 10; 32 | new leader 100% | 13; 24 |
| discovery: storage | a | 29 | 0.01; 0.09; 0.70 | 13; 17; 5; 11; 54 | waiting 48%, stolen 31% | 14; 51 |
| | b | 10 | 0.02; 0.07; 0.51 | 18; 31; 7; 18; 25 | stolen 50%, waiting 30% | 16; 34 |
| | c1 | 8 | 0.03; 0.12; 0.82 | 15; 15; 3; 8; 57 | stolen 50%, waiting 38% | 25; 42 |
| storage, from the filing | a | 36 | 12; 15; 18 | 11; 16; 4; 10; 60 | waiting 69%, stolen 31% | 14; 54 |
| | b | 28 | 27; 33; 41 | 17; 21; 5; 12; 44 | stolen 57%, waiting 39% | 20; 33 |
| | c1 | 18 | 95; 109; 121 | 28; 20; 5; 10; 37 | waiting 44%, stolen 33% | 16; 23 |
| | c2 | 25 | 66; 67; 69 | 35; 21; 7; 10; 27 | stolen 100% | 13; 12 |
| storage, its links, from its pass | a | 36 | 11; 16; 17 | 12; 16; 4; 10; 58 | waiting 64%, stolen 36% | 16; 54 |
| | b | 28 | 20; 31; 33 | 22; 21; 6; 12; 39 | stolen 57%, waiting 43% | 15; 32 |
| | c1 | 18 | 94; 95; 97 | 33; 21; 6; 11; 29 | stolen 83%, busy 17% | 17; 12 |
| | c2 | 25 | 20; 20; 36 | 34; 19; 5; 10; 33 | stolen 100% | 43; 1 |

| Waiting in | For what |
|---|---|
| A search or a read | The last machine. Nine in ten have responded within about half of the phase, except in counts, and within a sixth among the leaders. |
| A count in a | The search for provisional entries: 12,867 scans waited, 0.8 s at the median. |
| A flush, the logs of an erasure, discovery on the leaders | The next cut, up to 3 s, and its build: 0.7 s in a and 1.1 s at 10M. A round that can reuse an earlier flush skips this, as did 8 of 10 in a and b. |
| Storage in an erasure | Mostly no work: the nodes swept 5% of the time in a and 1% in b. By the code, they wait for the next sweep, every 15 s, and for the round that holds their stamp. In c they also logged that derived links wait for the controllers. The trace does not divide these. |

Concurrent reads of one node cannot be told apart and are left out, so the reads of c are those that were fast. In c1, 23 of 42 counts and 27 of 46 searches failed, typically after 7 to 10 s.

## An acknowledgement

In ms, after each run's first 5 to 15 s, so the totals differ from those above. *By machine* is the p99 of that phase on the median machine, at 90% and on the worst. *Slowest* is the mean of the slowest 1% of the batches, which adds up. 64% of the batches of a have a late link. Three small phases are left out.

| Phase | a: p50; p99 | By machine | Slowest | b: p50; p99 | By machine | Slowest | c1: p50; p99 | c2: p50; p99 |
|---|---|---|--:|---|---|--:|---|---|
| Sender: behind its schedule | 0.8; 12 | 7.0; 28; 39 | 4.4 | 0.7; 516 | 14; 279; 914 | 34 | 0.8; 639 | 2,397; 12,654 |
| Sender to receiver, with gzip | 2.5; 37 | 28; 82; 809 | 39 | 3.3; 235 | 203; 399; 1,571 | 37 | 4.3; 202 | 3.8; 196 |
| Receiver: wait for credit or a leader | 0.0; 4.7 | 4.7; 17; 271 | 11 | 0.0; 1,382 | 1,340; 2,365; 3,511 | 2,278 | 0.0; 3,874 | 0.0; 3,500 |
| To the leader | 1.9; 37 | 28; 94; 775 | 35 | 2.1; 64 | 45; 113; 422 | 34 | 2.9; 105 | 2.9; 107 |
| Leader: admit, decode and match | 0.8; 14 | 8.2; 41; 349 | 16 | 0.7; 295 | 63; 528; 1,649 | 167 | 0.9; 495 | 1.1; 616 |
| Commit delay | 11; 38 | 38; 39; 40 | 16 | 18; 38 | 38; 39; 39 | 12 | 17; 38 | 17; 38 |
| Commit starts late | 0.3; 7.4 | 5.0; 21; 71 | 3.3 | 0.7; 21 | 13; 42; 244 | 8.4 | 0.8; 34 | 0.8; 34 |
| To the follower | 2.9; 22 | 20; 45; 183 | 9.4 | 4.6; 48 | 40; 88; 286 | 17 | 5.4; 77 | 5.3; 76 |
| Follower: write and fsync | 1.4; 18 | 11; 37; 160 | 3.4 | 1.8; 22 | 14; 51; 220 | 3.5 | 1.7; 39 | 1.8; 41 |
| Back from the follower | 1.4; 16 | 11; 35; 211 | 11 | 1.6; 44 | 32; 79; 229 | 22 | 2.3; 79 | 2.4; 78 |
| Leader: apply | 0.2; 4.2 | 3.2; 13; 302 | 4.2 | 0.4; 20 | 15; 50; 144 | 9.1 | 0.5; 52 | 0.5; 49 |
| Back from the leader | 1.6; 21 | 15; 56; 708 | 21 | 1.9; 58 | 49; 92; 433 | 20 | 2.9; 126 | 2.9; 137 |
| Late link: queue of the receiver | 0.1; 40 | 15; 71; 250 | 42 | | | | 0.7; 316 | 1.2; 833 |
| Late link: hops | 13; 101 | 17; 58; 620 | 93 | | | | 17; 310 | 18; 374 |
| Late link: queues of the delegates | 14; 64 | 25; 63; 71 | 46 | | | | 15; 132 | 16; 229 |
| Late link: controller leader | 10; 21 | 21; 21; 21 | 9.9 | | | | 12; 51 | 12; 59 |
| Back to the sender | 2.5; 26 | 21; 36; 70 | 9.4 | 2.9; 182 | 25; 206; 609 | 20 | 3.8; 133 | 3.3; 77 |
| Failed attempts and their delays | | | | 11,090; 22,737 | 16,636; 22,737; 24,417 | 1,561 | 16,752; 129,421 | 17,130; 85,388 |
| **All** | 64; 246 |  | 378 | 52; 1,982 |  | 4,233 | 114; 20,426 | 2,956; 28,057 |

Failed attempts concern 0.1% of the batches of b, and 2.4 and 2.8% of those of c.

**The p99 at 3.1M is the chance of meeting one starved machine.** A batch passes 4 machines, or 7 with a late link. During the longest phase of the slowest 1%, the busier of its machines had 53 to 72% of its time stolen in a, d and e, and computed for under 10%.

| Most stolen machine on the path, in the second before | Batches of a | Its slowest 1% | p50; p99 without a late link | With one |
|---|--:|--:|---|---|
| Under 20% | 28% | 2% | 26; 71 | 63; 145 |
| 20 to 40% | 36% | 10% | 37; 121 | 75; 193 |
| Over 40% | 36% | **88%** | 48; 232 | 92; 375 |

| Candidate | p99 with it subtracted from each batch: a (246); d (306) | Verdict |
|---|---|---|
| Late links | 153; 161. Run e, without them, has 166. | **Half or more of the slowest 1%,** nearly all on the way: the controller leader takes 10 ms. |
| Forwarding hop | 220; 271 | One more machine to meet. The 0.6% whose pair was silent for 60 s, so that its connection had closed, take 36 ms instead of 3. |
| Sender and its hops | 221; 277 | The generators lose CPU too. |
| Commit delay | 229; 290 | The median, not the tail |
| Replication | 229; 290 | Small |
| fsync | 242; 301 | No |
| Sender, late links and forwarding together | 90; 87 | What a target of 100 ms asks for on these hosts |

The tunnel and the kernel are most of a collector's CPU, but make no tail by themselves: a path without a starved machine or a late link has a p99 of 71 ms. A hop and its return take 3.3 ms, and 6.9 after 30 s of silence. Pauses of the whole machine cover only a fifth of the slowest 1%, so most stolen time comes in slices too short for the recorder.

## What stands in the way

Ranked by what each costs at 10M, then at 3.1M.

1. **A partition whose leader is changed for load.** In b the collectors were 39% idle, and 84% of the slowest 1% waited for credit or a leader. Batches sent from 5 s before a takeover to 10 s after it are 16% of all and 82% of those over 1 s. The samples give its time to 2 s. The p99 is 1.2 s at 10 to 5 s before, 11 s around it, and 2.9 s at 5 to 10 s after. The old leader was 28% idle beforehand on average, and the new one goes from 40% to 23% idle. A fifth of the partitions move again within 20 s, and 43% in c1. That suggests that the handover costs more than the overload. Only a run without handovers can show it, and none was made.
2. **Searches, flushes and discovery wait for that leader.** In b, 90% of the leaders answer a search in 39 ms, and the last in 4.1 s. In 92% of the searches it was a new leader, as about one in six is by the rate of takeovers. In c1 a search took 12 s, the queue held up to 711,000 entries and later 1,032,000, and reads failed before any fault.
3. **A batch is pinned to its partition.** In c, 2.4 to 2.8% of the batches had failed attempts and took 17 s at the median, up to 168 s. In c1, ten partitions had 41% of the batches over 1 s. They fill the senders' 1,024 slots, so in c2 the median batch waited 2.4 s for a slot and 0.1 s for the cluster.
4. **Rounds do not get going under that load.** In the 150 s of c, one round committed, of 42,700 rows. Two flushes of idle steps timed out at 8 s. That first round then waited 15 s for one flush, and **joined for 18 s on a single node:** the link shards of a window follow the rows of its first round, while a join also reads the lookahead. The next round ran for 29 s, and failed when the storage node lost power. Two more ended with the controller leader, and its successor needed 50 s for 60M rows. Meanwhile storage swept for 26% of c2, and wrote as many bytes for scrubs as it received. Where rounds do run, the last node takes 1.3 to 3.5 times as long as the median in scan, join, split, collect and build of b.
5. **Late links pass through collectors.** With 15 query nodes, 18 collectors are delegates too, chosen by ID. Five of them account for 30% of the slowest 1% of a, and four for over 40% of that of d, with 67 to 84% stolen meanwhile. Even on a quiet path a late link adds 37 ms to the median and doubles the p99. The controller leader is not the cause, so a design gains by what it takes off the path, or routes around a slow machine.
6. **Every read waits for the most starved of 157 machines.** A lookup in a: half in 12 ms, 90% in 31, the last in 99, and two times in three that one was losing its CPU. Searches on storage are the same.
7. **Messages cost more than records.** In b, a collector spends 27% of its core outside the process and 21% in it, of which appends and builds are 37%. It made 284 peer writes a second in a and 395 in b. This sets the limit, not today's distance from it.
8. **Erasures wait for timers.** In a, 4.5 s pass until the discovery starts, it takes 4.6 s, and storage 17 s more, while it is 60% idle. That is within the target of 60 s. At 10M it follows from 2 and 4.

## Wrong guesses

- That the controller leader's commit is the tail of late links. The test on 12 machines, whose leader had one core with 46% stolen, said so. With eight cores its p99 is 21 ms.
- That the tunnel's delay after half a minute of silence makes the p99. It concerns 0.6% of the batches, and adds 4 ms to their median.
- That the limit of an acknowledgement is 45 ms. That left out the sender's hops.
- That a log replica held erasures for over 80 s in c. The first version of the script counted replicas that were added after the filing.

# A slow machine among hundreds: the output of the script

`scripts/tabulate-phases` for the runs of de7d16e0 in [that entry](slow-machines-among-hundreds.md), from the start of the load.

## 3.1M with erased senders

500 machines; 0 spans dropped; clock offsets in ms (lowest; median; highest): -82; -50; 23

### Machines

| Role | Count | %: computing; system calls; outside the process; stolen; disk wait; idle | Cores used | Busy or stolen %: median; 90%; highest | Stolen %: the same | Pauses a minute of 20; 50; 200 ms | TCP retransmissions/s | % of the time in a store operation |
|---|---|---|---|---|---|---|---|---|
| controller | 3 | 3; 2; 6; 10; 2; 78 | 2.5 | 8.0; 48; 48 | 2.2; 26; 26 | 0.0; 0.0; 0.0 | 0.6 | 0.0 |
| query | 15 | 6; 3; 16; 4; 0; 71 | 3.7 | 30; 35; 40 | 2.9; 7.5; 8.3 | 0.4; 0.0; 0.0 | 0.1 | 0.0 |
| collector | 283 | 8; 3; 16; 5; 1; 66 | 77 | 31; 40; 61 | 2.9; 11; 46 | 1.6; 0.2; 0.0 | 0.3 | 29 |
| storage | 175 | 7; 3; 11; 5; 0; 74 | 37 | 25; 32; 51 | 3.2; 10; 29 | 2.8; 0.1; 0.0 | 1.0 | 68 |
| prober | 1 | 0; 0; 5; 2; 0; 93 | 0.2 | 7.1; 7.1; 7.1 | 2.2; 2.2; 2.2 | 0.0; 0.0; 0.0 | 1.3 | 0.0 |
| generator | 23 | 9; 2; 5; 8; 0; 76 | 15 | 23; 33; 43 | 6.5; 14; 25 | 0.2; 0.0; 0.0 | 1.4 | 0.0 |
| collector, leader | 277 | 8; 3; 16; 5; 1; 67 | 76 | 31; 39; 48 | 2.9; 10; 25 | 1.0; 0.1; 0.0 | 0.3 | 30 |
| delegate for markers | 15 | 6; 3; 16; 4; 0; 71 | 3.7 | 30; 35; 40 | 2.9; 7.5; 8.3 | 0.4; 0.0; 0.0 | 0.1 | 0.0 |
| controller leader | 1 | 5; 4; 12; 26; 2; 49 | 1.8 | 48; 48; 48 | 26; 26; 26 | 0.0; 0.0; 0.0 | 1.7 | 0.0 |

### An acknowledgement, ms, 76,716 batches

| Phase | % of the batches | Median; p99 | Mean of all | Mean of the slowest 1% | % of that in a pause; beside a store operation | Longest phase in % of them | p99 by machine: median; 90%; highest |
|---|---|---|---|---|---|---|---|
| sender: behind its schedule | 100 | 0.8; 4.2 | 1.0 | 1.8 | 14; 0 | 1 | 3.4; 7.1; 8.0 |
| sender to receiver, with gzip | 100 | 1.8; 12 | 2.3 | 14 | 27; 28 | 9 | 11; 37; 728 |
| receiver: body and admission | 100 | 0.0; 0.3 | 0.0 | 0.1 | 56; 6 | 0 | 0.3; 0.6; 79 |
| binding at a congested owner | 0.6 | 24; 169 | 0.2 | 5.0 | 0; 41 | 4 | 40; 86; 312 |
| receiver: wait for credit or a leader | 100 | 0.0; 7.3 | 0.3 | 4.1 | 4; 44 | 4 | 6.8; 14; 416 |
| to the leader | 100 | 1.3; 8.2 | 1.6 | 6.0 | 12; 64 | 4 | 6.6; 18; 87 |
| leader: admit, decode and match | 100 | 0.7; 4.4 | 0.9 | 2.4 | 10; 38 | 1 | 3.6; 7.4; 43 |
| commit delay | 100 | 6.3; 38 | 11 | 21 | 0; 37 | 18 | 38; 39; 40 |
| commit starts late | 100 | 0.1; 2.5 | 0.4 | 2.3 | 30; 60 | 1 | 2.2; 5.6; 202 |
| to the follower | 100 | 2.1; 10 | 2.6 | 6.9 | 8; 53 | 5 | 8.2; 19; 79 |
| follower: queue | 100 | 0.1; 1.3 | 0.2 | 0.5 | 9; 18 | 0 | 1.0; 2.6; 66 |
| follower: write and fsync | 100 | 1.0; 8.1 | 1.5 | 3.1 | 8; 16 | 1 | 5.5; 14; 63 |
| back from the follower | 100 | 1.1; 5.6 | 1.3 | 4.4 | 20; 66 | 3 | 4.9; 11; 219 |
| leader: rest of its fsync | 100 | 0.0; 0.3 | 0.0 | 0.2 | 4; 25 | 0 | 0.0; 2.2; 30 |
| leader: apply | 100 | 0.2; 2.0 | 0.3 | 0.8 | 2; 48 | 0 | 1.7; 4.0; 21 |
| back from the leader | 100 | 1.1; 7.8 | 1.5 | 7.3 | 21; 52 | 5 | 6.4; 20; 247 |
| late link: queue of the receiver | 64 | 0.1; 38 | 0.9 | 20 | 4; 28 | 20 | 18; 43; 234 |
| late link: hops | 64 | 6.3; 23 | 4.7 | 13 | 9; 16 | 7 | 5.4; 13; 60 |
| late link: queues of the delegates | 63 | 3.2; 28 | 3.4 | 11 | 1; 0 | 8 | 17; 18; 20 |
| late link: controller leader | 63 | 8.7; 31 | 6.5 | 12 | 1; 0 | 6 | 31; 31; 31 |
| back to the sender | 100 | 1.8; 10 | 2.3 | 4.6 | 7; 26 | 1 | 7.9; 15; 18 |
| late link, not split | 1.3 | 5.9; 80 | 0.1 | 4.0 | 2; 8 | 2 | 53; 82; 147 |
| **all** | 100 | 40; 111 | 43 | 143 | 8; 30 | 100 |  |

### The same batches with phases subtracted, ms

| Without | Median; p90; p99; p99.9 |
|---|---|
| nothing | 40; 73; 111; 174 |
| the sender | 35; 67; 103; 158 |
| late links | 23; 49; 73; 135 |
| the forwarding hop | 37; 70; 105; 165 |
| the commit delay | 28; 57; 94; 157 |
| replication | 35; 67; 103; 159 |
| fsyncs | 39; 72; 109; 172 |
| waits for credit and failed attempts | 40; 73; 110; 172 |
| late links, the forwarding hop | 20; 46; 65; 124 |
| the sender, late links, the forwarding hop | 14; 40; 54; 107 |
| pauses | 40; 73; 108; 161 |

### Acknowledgements without a failed attempt by stolen time, ms

| Highest stolen % on the path, in the previous second | % of the batches | % of those of 111 ms or more | Median; p90; p99 |
|---|---|---|---|
| 00 to 20 | 27 | 2.3 | 21; 47; 61 |
| 00 to 20, late link | 16 | 18 | 37; 65; 114 |
| 20 to 40 | 7.2 | 2.6 | 29; 53; 85 |
| 20 to 40, late link | 29 | 28 | 48; 77; 110 |
| 40 or more | 1.7 | 3.5 | 34; 64; 151 |
| 40 or more, late link | 19 | 46 | 60; 90; 128 |

### Acknowledgements by takeovers, ms

| The partition changed its leader within 10 s | % of the batches | % of those of 111 ms or more | Median; p90; p99 |
|---|---|---|---|
| no | 84 | 76 | 40; 73; 109 |
| yes | 16 | 24 | 42; 76; 126 |

### The forwarding hop, both ways, ms

| Seconds since the last message of that pair | % of the batches | % of those of 50 ms or more | Median; p90; p99 |
|---|---|---|---|
| 00 to 10 | 91 | 80 | 2.4; 4.5; 12 |
| 10 to 30 | 8.7 | 16 | 2.5; 4.7; 13 |
| 30 to 60 | 0.5 | 4.3 | 5.4; 31; 46 |
| 60 or more | 0.0 | 0.0 | 32; 33; 33 |

### The slowest 1%, by machine

| Machine | % of them | Most often | % in those phases: computing; system calls; outside the process; stolen; disk wait; idle |
|---|---|---|---|
| controller 1 | 7.2 | late link: controller leader | 5; 4; 12; 46; 3; 31 |
| query 11 | 2.0 | late link: queues of the delegates | 3; 3; 11; 55; 0; 28 |
| collector 105 | 1.7 | sender to receiver, with gzip | 6; 3; 16; 59; 1; 15 |
| collector 209 | 1.4 | sender to receiver, with gzip | 7; 2; 14; 71; 0; 7 |
| collector 263 | 1.3 | receiver: wait for credit or a leader | 7; 5; 13; 48; 2; 25 |
| collector 63 | 1.2 | back from the follower | 9; 1; 12; 60; 2; 16 |
| collector 144 | 1.2 | sender to receiver, with gzip | 0; 1; 8; 89; 0; 2 |
| collector 120 | 1.2 | receiver: wait for credit or a leader | 6; 4; 14; 3; 0; 72 |
| collector 113 | 1.2 | to the leader | 6; 3; 13; 41; 3; 34 |
| collector 84 | 1.0 | late link: hops | 6; 6; 20; 58; 2; 8 |
| all 238 | 100 |  | 8; 4; 17; 31; 1; 39 |

The sampled batches show 260 takeovers in 153 of 243 partitions, and at most 6 in one.

### Searches for links, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| search: leaders | 484 | 242 | 7.1 | 11 | 42 | 49; 261 | 9; 3; 18; 3; 1; 65 | stolen 45%, waiting 36%, new leader 15%, busy 4% | 12; 4; 22; 30; 1; 29 | 7.5× | 180; collector 286 ×12, collector 164 ×11, collector 144 ×9 |
| search: links | 478 | 161 | 14 | 21 | 43 | 43; 541 | 13; 10; 21; 10; 0; 45 | stolen 49%, waiting 45%, busy 7% | 11; 6; 17; 28; 0; 38 | 2.8× | 129; storage 304 ×30, storage 446 ×29, storage 413 ×17 |
| discovery: leaders | 28 | 241 | 1,788 | 2,758 | 3,530 | 3,565; 4,369 | 9; 3; 17; 3; 1; 66 | waiting 36%, new leader 36%, stolen 21%, called late 7% | 9; 3; 16; 4; 2; 68 | 2.0× | 26; collector 163 ×3, collector 214 ×1, collector 93 ×1 |
| discovery: links | 49 | 161 | 13 | 21 | 228 | 228; 1,067 | 8; 3; 11; 5; 0; 74 | waiting 76%, stolen 20%, called late 2%, busy 2% | 7; 3; 11; 5; 1; 72 | 21.1× | 36; storage 357 ×2, storage 442 ×2, storage 436 ×2 |

### Searches for links, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| search.total | 484 | 114; 238; 581; 1,330 | 71 |
| search.leaders | 484 | 49; 125; 261; 435 | 32 |
| search.links | 484 | 42; 114; 541; 1,289 | 33 |
| search.commit | 484 | 8.7; 16; 32; 48 | 4.9 |
| derived.total | 14 | 135; 156; 175; 175 | 1.7 |
| erasure.pass | 23 | 4,668; 5,135; 5,412; 5,412 | 108 |
| serve.discovery.read_unstored_links | 116302 | 2.5; 4.9; 13; 241 | 368 |
| serve.erasure.settle_markers | 220591 | 7.5; 16; 30; 102 | 1,999 |
| markers in a search (a count) | 484 | 1,630; 1,800; 3,817; 6,504 | 752 |
| raft.queue of the control group | 20776 | 0.0; 1.1; 2.6; 15 | 5.5 |
| raft.write of the control group | 61221 | 1.0; 3.2; 10; 80 | 100 |

### Rounds, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| plan: regroup.describe | 3 | 175 | 14 | 24 | 31 | 31; 156 | 12; 3; 10; 4; 0; 72 | waiting 67%, stolen 33% | 5; 4; 7; 11; 1; 73 | 5.2× | 3; storage 450 ×1, storage 319 ×1, storage 343 ×1 |
| plan: partition.flush | 3 | 241 | 1,728 | 2,672 | 3,400 | 3,400; 3,430 | 9; 3; 17; 3; 1; 67 | waiting 100% | 8; 3; 17; 0; 1; 71 | 1.9× | 3; collector 296 ×1, collector 31 ×1, collector 166 ×1 |
| plan: regroup.lookahead | 3 | 175 | 18 | 22 | 52 | 52; 92 | 15; 4; 10; 4; 0; 67 | stolen 67%, waiting 33% | 29; 6; 6; 36; 0; 22 | 5.9× | 3; storage 332 ×1, storage 378 ×1, storage 343 ×1 |
| scan: regroup.prepare | 3 | 175 | 32 | 41 | 102 | 102; 105 | 22; 5; 11; 4; 1; 59 | stolen 67%, waiting 33% | 21; 8; 9; 43; 1; 19 | 2.4× | 3; storage 332 ×1, storage 328 ×1, storage 343 ×1 |
| scan: regroup.scan | 3 | 175 | 82 | 153 | 380 | 380; 416 | 40; 7; 13; 5; 1; 35 | stolen 67%, busy 33% | 24; 10; 23; 36; 1; 6 | 3.2× | 3; storage 471 ×1, storage 304 ×1, storage 429 ×1 |
| join: regroup.join | 3 | 175 | 558 | 794 | 1,287 | 1,287; 1,733 | 23; 6; 31; 16; 0; 24 | stolen 67%, busy 33% | 27; 7; 38; 24; 0; 3 | 1.4× | 3; storage 374 ×1, storage 444 ×1, storage 334 ×1 |
| split: regroup.split | 3 | 175 | 470 | 699 | 871 | 871; 2,247 | 36; 6; 17; 6; 0; 34 | busy 67%, stolen 33% | 50; 9; 20; 18; 0; 2 | 2.3× | 3; storage 332 ×1, storage 346 ×1, storage 425 ×1 |
| collect: regroup.collect | 3 | 175 | 1,079 | 1,293 | 1,381 | 1,381; 1,719 | 14; 12; 27; 13; 0; 35 | stolen 100% | 20; 22; 34; 22; 0; 3 | 2.0× | 3; storage 426 ×1, storage 313 ×1, storage 425 ×1 |
| build: regroup.build | 3 | 175 | 730 | 978 | 1,350 | 1,350; 1,999 | 38; 10; 21; 9; 0; 22 | busy 67%, stolen 33% | 37; 18; 26; 16; 0; 3 | 1.7× | 3; storage 304 ×1, storage 438 ×1, storage 310 ×1 |
| build: regroup.copy | 3 | 175 | 853 | 1,121 | 1,485 | 1,485; 2,052 | 35; 9; 21; 8; 0; 26 | waiting 100% | 28; 7; 18; 4; 0; 43 | 1.2× | 3; storage 303 ×1, storage 356 ×1, storage 464 ×1 |

### Rounds, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| wait for the flush | 3 | 0.0; 0.0; 0.0; 0.0 | 0.0 |

### Each round, s

| Round | Start | Million rows | plan | scan | join | split | wait | collect | build | All |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 41 | 30 | 0.1 | 0.3 | 1.8 | 0.9 | 0.0 | 0.7 | 1.0 | 4.8 |
| 2 | 63 | 77 | 0.2 | 0.5 | 0.7 | 0.9 | 0.0 | 1.4 | 1.5 | 5.2 |
| 3 | 93 | 109 | 0.1 | 0.5 | 1.3 | 2.2 | 0.0 | 1.7 | 2.1 | 8.0 |

### Reads, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| query.count | 57 | 155 | 279 | 319 | 346 | 367; 1,946 | 11; 4; 14; 6; 1; 64 | stolen 58%, waiting 32%, busy 7%, called late 4% | 11; 5; 17; 27; 1; 40 | 2.1× | 41; storage 304 ×4, storage 390 ×4, storage 456 ×3 |
| query.lookup | 695 | 155 | 9.2 | 15 | 44 | 49; 734 | 7; 2; 10; 5; 0; 76 | stolen 43%, waiting 43%, called late 7%, busy 7% | 11; 6; 17; 26; 0; 38 | 5.0× | 158; storage 304 ×36, storage 446 ×25, storage 343 ×21 |
| query.search | 34 | 155 | 36 | 48 | 97 | 105; 503 | 7; 3; 11; 4; 1; 75 | stolen 53%, waiting 38%, called late 6%, busy 3% | 9; 4; 14; 35; 1; 37 | 2.3× | 25; storage 304 ×5, storage 318 ×2, storage 403 ×2 |

### Reads, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| read.head | 940 | 18; 36; 132; 277 | 22 |
| query.count | 82 | 435; 929; 2,068; 2,068 | 41 |
| query.lookup | 739 | 50; 157; 806; 1,429 | 64 |
| query.search | 48 | 103; 283; 503; 503 | 6.0 |
| query.stream | 1 | 1,358; 1,358; 1,358; 1,358 | 1.4 |
| serve.query.scan | 146155 | 0.9; 54; 764; 1,924 | 5,798 |
| scan.ledger | 30376 | 28; 92; 333; 1,220 | 1,318 |
| scan.provisional | 10737 | 328; 726; 1,566; 1,824 | 4,268 |

### Erasures, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| subject: export | 55 | 15 | 1,709 | 2,881 | 3,614 | 3,614; 3,798 | 6; 3; 15; 5; 0; 71 | waiting 100% | 5; 2; 13; 3; 0; 77 | 1.3× | 13; query 17 ×21, query 14 ×7, query 9 ×6 |
| subject: index | 55 | 175 | 4,886 | 5,476 | 6,415 | 6,415; 18,560 | 7; 2; 11; 5; 0; 75 | waiting 95%, stolen 5% | 7; 3; 12; 8; 0; 70 | 1.2× | 18; storage 421 ×20, storage 318 ×5, storage 326 ×4 |
| subject: log_replica | 55 | 283 | 4,458 | 5,476 | 6,882 | 6,882; 8,648 | 8; 3; 17; 5; 1; 66 | waiting 80%, stolen 11%, new leader 9% | 9; 3; 18; 7; 1; 62 | 1.8× | 34; collector 204 ×20, collector 104 ×2, collector 251 ×2 |
| subject: reader | 55 | 476 | 1,372 | 2,245 | 3,696 | 3,696; 3,945 | 7; 3; 14; 5; 1; 70 | waiting 84%, stolen 11%, busy 5% | 4; 2; 8; 8; 1; 77 | 1.1× | 26; storage 434 ×20, storage 374 ×3, controller 2 ×3 |
| subject: spill | 55 | 283 | 4,458 | 5,476 | 6,882 | 6,882; 8,648 | 8; 3; 17; 5; 1; 66 | waiting 80%, stolen 11%, new leader 9% | 9; 3; 18; 7; 1; 62 | 1.8× | 34; collector 204 ×20, collector 104 ×2, collector 251 ×2 |
| subject: storage_replica | 55 | 175 | 4,886 | 5,476 | 6,415 | 6,415; 18,560 | 7; 2; 11; 5; 0; 75 | waiting 95%, stolen 5% | 7; 3; 12; 8; 0; 70 | 1.2× | 18; storage 421 ×20, storage 318 ×5, storage 326 ×4 |
| links: export | 55 | 15 | 1,769 | 3,125 | 3,458 | 3,458; 3,624 | 6; 2; 16; 5; 0; 70 | waiting 98%, stolen 2% | 6; 2; 16; 2; 0; 74 | 1.6× | 11; query 9 ×20, query 12 ×8, query 16 ×5 |
| links: index | 55 | 175 | 12,121 | 13,900 | 15,478 | 15,478; 18,451 | 7; 2; 10; 5; 0; 75 | waiting 91%, stolen 9% | 8; 3; 12; 6; 0; 70 | 1.4× | 12; storage 326 ×23, storage 398 ×5, storage 351 ×5 |
| links: log_replica | 55 | 283 | 4,248 | 5,492 | 6,695 | 6,695; 10,028 | 8; 3; 16; 5; 1; 66 | waiting 55%, new leader 44%, stolen 2% | 8; 3; 18; 5; 2; 64 | 1.6× | 23; collector 172 ×20, collector 242 ×4, collector 58 ×3 |
| links: reader | 55 | 476 | 1,294 | 2,241 | 3,624 | 3,624; 3,758 | 7; 3; 14; 5; 1; 70 | waiting 84%, stolen 11%, new leader 5% | 3; 2; 7; 5; 1; 81 | 2.7× | 19; query 9 ×20, controller 2 ×5, controller 0 ×3 |
| links: spill | 55 | 283 | 4,248 | 5,492 | 6,695 | 6,695; 10,028 | 8; 3; 16; 5; 1; 66 | waiting 55%, new leader 44%, stolen 2% | 8; 3; 18; 5; 2; 64 | 1.6× | 23; collector 172 ×20, collector 242 ×4, collector 58 ×3 |
| links: storage_replica | 55 | 175 | 12,121 | 13,900 | 15,478 | 15,478; 18,451 | 7; 2; 10; 5; 0; 75 | waiting 91%, stolen 9% | 8; 3; 12; 6; 0; 70 | 1.4× | 12; storage 326 ×23, storage 398 ×5, storage 351 ×5 |

### Erasures, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| filing to completion | 55 | 21,212; 26,787; 32,383; 32,383 | 1,170 |
| its pass | 55 | 4,717; 4,941; 5,412; 5,412 | 259 |
| filing to the start of its pass | 55 | 1,504; 3,896; 4,569; 4,569 | 89 |
| its pass to the last acknowledgement of its links | 55 | 15,478; 16,397; 18,451; 18,451 | 732 |
| from there to completion | 55 | 145; 3,685; 15,285; 15,285 | 91 |

## 10M with erased senders and three faults

500 machines; 0 spans dropped; clock offsets in ms (lowest; median; highest): -20; 9.0; 70

### Machines

| Role | Count | %: computing; system calls; outside the process; stolen; disk wait; idle | Cores used | Busy or stolen %: median; 90%; highest | Stolen %: the same | Pauses a minute of 20; 50; 200 ms | TCP retransmissions/s | % of the time in a store operation |
|---|---|---|---|---|---|---|---|---|
| controller | 3 | 4; 2; 7; 4; 3; 81 | 2.9 | 14; 22; 22 | 4.3; 4.8; 4.8 | 0.0; 0.0; 0.0 | 2.7 | 0.0 |
| query | 15 | 9; 5; 29; 9; 0; 50 | 6.3 | 53; 63; 64 | 5.2; 18; 32 | 3.1; 0.2; 0.0 | 2.3 | 0.0 |
| collector | 283 | 17; 5; 24; 7; 1; 45 | 131 | 54; 62; 69 | 5.3; 15; 35 | 2.1; 0.2; 0.0 | 1.7 | 48 |
| storage | 175 | 25; 9; 21; 10; 0; 35 | 96 | 64; 72; 83 | 9.3; 14; 30 | 10.4; 0.2; 0.0 | 6.0 | 91 |
| prober | 1 | 0; 0; 6; 14; 0; 80 | 0.3 | 20; 20; 20 | 14; 14; 14 | 9.4; 0.6; 0.0 | 1.8 | 0.0 |
| generator | 23 | 23; 5; 7; 15; 0; 50 | 32 | 49; 63; 68 | 14; 29; 34 | 2.3; 0.2; 0.0 | 20 | 0.0 |
| collector, leader | 276 | 17; 5; 24; 7; 1; 45 | 129 | 54; 62; 69 | 5.2; 14; 35 | 2.1; 0.2; 0.0 | 1.7 | 49 |
| delegate for markers | 15 | 9; 5; 29; 9; 0; 50 | 6.3 | 53; 63; 64 | 5.2; 18; 32 | 3.1; 0.2; 0.0 | 2.3 | 0.0 |
| controller leader | 2 | 4; 2; 8; 4; 2; 80 | 2.2 | 22; 22; 22 | 4.3; 4.3; 4.3 | 0.0; 0.0; 0.0 | 4.0 | 0.0 |

### An acknowledgement, ms, 267,741 batches

| Phase | % of the batches | Median; p99 | Mean of all | Mean of the slowest 1% | % of that in a pause; beside a store operation | Longest phase in % of them | p99 by machine: median; 90%; highest |
|---|---|---|---|---|---|---|---|
| sender: behind its schedule | 100 | 0.7; 38 | 4.0 | 219 | 10; 0 | 27 | 15; 69; 1,696 |
| sender to receiver, with gzip | 100 | 2.7; 42 | 4.9 | 56 | 21; 51 | 12 | 42; 70; 319 |
| receiver: body and admission | 100 | 0.0; 0.5 | 0.0 | 1.2 | 7; 17 | 0 | 0.4; 0.9; 159 |
| binding at a congested owner | 3.2 | 40; 316 | 1.8 | 29 | 2; 58 | 8 | 206; 459; 1,267 |
| receiver: wait for credit or a leader | 100 | 0.0; 1.9 | 0.2 | 2.3 | 8; 39 | 1 | 1.8; 5.0; 26 |
| to the leader | 100 | 1.5; 23 | 2.6 | 5.7 | 9; 84 | 1 | 20; 37; 67 |
| leader: admit, decode and match | 100 | 0.7; 11 | 1.3 | 3.2 | 8; 69 | 1 | 9.1; 21; 101 |
| commit delay | 100 | 18; 38 | 18 | 18 | 0; 62 | 0 | 38; 39; 39 |
| commit starts late | 100 | 0.6; 8.0 | 1.0 | 1.5 | 11; 73 | 0 | 7.0; 14; 67 |
| to the follower | 100 | 4.1; 26 | 5.2 | 7.1 | 5; 81 | 0 | 25; 42; 184 |
| follower: queue | 100 | 0.1; 5.3 | 0.4 | 0.7 | 8; 59 | 0 | 4.3; 12; 35 |
| follower: write and fsync | 100 | 1.5; 14 | 2.2 | 3.9 | 9; 48 | 1 | 11; 28; 218 |
| back from the follower | 100 | 1.3; 17 | 2.2 | 3.8 | 8; 74 | 0 | 16; 28; 91 |
| leader: rest of its fsync | 100 | 0.0; 0.8 | 0.1 | 0.2 | 3; 72 | 0 | 0.4; 4.7; 17 |
| leader: apply | 100 | 0.4; 8.6 | 0.8 | 1.9 | 7; 58 | 0 | 7.6; 20; 52 |
| back from the leader | 100 | 1.6; 23 | 2.7 | 9.9 | 20; 83 | 2 | 23; 40; 155 |
| late link: queue of the receiver | 64 | 0.1; 52 | 3.6 | 237 | 1; 51 | 30 | 36; 53; 190 |
| late link: hops | 64 | 6.0; 33 | 5.0 | 23 | 6; 24 | 1 | 13; 24; 215 |
| late link: queues of the delegates | 63 | 2.2; 19 | 2.6 | 87 | 0; 0 | 7 | 10; 54; 64 |
| late link: controller leader | 62 | 6.4; 18 | 4.5 | 9.7 | 2; 0 | 0 | 23; 23; 23 |
| back to the sender | 100 | 2.2; 36 | 4.3 | 47 | 15; 56 | 7 | 19; 76; 151 |
| late link, not split | 1.9 | 4.9; 250 | 0.4 | 28 | 3; 0 | 1 | 51; 83; 309 |
| failed attempts and their delays | 0.0 | 1,232; 2,215 | 0.1 | 4.9 | 2; 0 | 0 | 1,232; 2,215; 2,215 |
| **all** | 100 | 55; 275 | 67 | 797 | 6; 30 | 100 |  |

### The same batches with phases subtracted, ms

| Without | Median; p90; p99; p99.9 |
|---|---|
| nothing | 55; 94; 275; 1,622 |
| the sender | 46; 77; 178; 1,434 |
| late links | 43; 75; 197; 1,140 |
| the forwarding hop | 50; 86; 257; 1,619 |
| the commit delay | 35; 73; 256; 1,601 |
| replication | 46; 80; 257; 1,614 |
| fsyncs | 53; 91; 269; 1,620 |
| waits for credit and failed attempts | 55; 93; 271; 1,620 |
| late links, the forwarding hop | 39; 67; 182; 1,136 |
| the sender, late links, the forwarding hop | 30; 50; 108; 244 |
| pauses | 54; 92; 246; 1,592 |

### Acknowledgements without a failed attempt by stolen time, ms

| Highest stolen % on the path, in the previous second | % of the batches | % of those of 275 ms or more | Median; p90; p99 |
|---|---|---|---|
| 00 to 20 | 20 | 1.7 | 39; 61; 128 |
| 00 to 20, late link | 31 | 21 | 56; 83; 194 |
| 20 to 40 | 9.8 | 1.8 | 46; 77; 159 |
| 20 to 40, late link | 22 | 22 | 64; 101; 277 |
| 40 or more | 5.8 | 14 | 56; 120; 565 |
| 40 or more, late link | 11 | 39 | 75; 149; 905 |

### Acknowledgements by takeovers, ms

| The partition changed its leader within 10 s | % of the batches | % of those of 275 ms or more | Median; p90; p99 |
|---|---|---|---|
| no | 95 | 94 | 55; 93; 273 |
| yes | 4.9 | 5.7 | 56; 102; 293 |

### The forwarding hop, both ways, ms

| Seconds since the last message of that pair | % of the batches | % of those of 50 ms or more | Median; p90; p99 |
|---|---|---|---|
| 00 to 10 | 99 | 98 | 3.1; 9.2; 37 |
| 10 to 30 | 0.9 | 1.1 | 3.5; 11; 43 |
| 30 to 60 | 0.1 | 0.5 | 6.0; 33; 53 |

### The slowest 1%, by machine

| Machine | % of them | Most often | % in those phases: computing; system calls; outside the process; stolen; disk wait; idle |
|---|---|---|---|
| generator 496 | 20 | sender: behind its schedule | 24; 18; 0; 55; 0; 3 |
| generator 479 | 11 | sender: behind its schedule | 26; 5; 0; 66; 0; 2 |
| generator 485 | 3.3 | sender to receiver, with gzip | 24; 13; 1; 48; 0; 13 |
| generator 490 | 2.9 | back to the sender | 28; 5; 0; 65; 0; 2 |
| generator 481 | 1.5 | sender to receiver, with gzip | 28; 5; 0; 65; 0; 2 |
| generator 495 | 1.3 | back to the sender | 28; 6; 0; 59; 0; 7 |
| query 13 | 1.2 | late link: queues of the delegates | 4; 3; 23; 1; 0; 69 |
| query 15 | 0.9 | late link: queues of the delegates | 3; 2; 13; 0; 0; 82 |
| query 12 | 0.9 | late link, not split | 11; 3; 14; 41; 3; 28 |
| query 14 | 0.8 | late link: queues of the delegates | 7; 1; 19; 29; 0; 44 |
| all 286 | 100 |  | 22; 13; 6; 45; 0; 14 |

The sampled batches show 201 takeovers in 131 of 243 partitions, and at most 4 in one.

### Searches for links, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| search: leaders | 562 | 242 | 15 | 29 | 123 | 133; 993 | 19; 6; 26; 6; 1; 41 | stolen 57%, busy 26%, waiting 10%, new leader 6% | 20; 9; 28; 34; 1; 9 | 7.2× | 199; collector 179 ×12, collector 192 ×12, collector 177 ×11 |
| search: links | 558 | 154 | 30 | 68 | 196 | 196; 2,217 | 24; 10; 25; 13; 0; 27 | busy 47%, stolen 44%, waiting 9%, called late 0% | 23; 18; 27; 26; 0; 5 | 4.5× | 122; storage 345 ×31, storage 444 ×28, storage 343 ×26 |
| discovery: leaders | 65 | 240 | 2,224 | 3,153 | 4,009 | 4,016; 5,426 | 19; 6; 26; 6; 1; 42 | called late 34%, stolen 29%, waiting 18%, busy 12%, new leader 6% | 20; 6; 25; 8; 2; 39 | 1.9× | 46; collector 177 ×4, collector 92 ×4, collector 23 ×3 |
| discovery: links | 111 | 157 | 49 | 158 | 508 | 508; 2,132 | 29; 9; 23; 12; 0; 26 | busy 46%, waiting 29%, stolen 23%, called late 2% | 27; 11; 24; 18; 0; 20 | 7.4× | 65; storage 398 ×6, storage 381 ×5, storage 426 ×4 |

### Searches for links, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| search.total | 561 | 407; 1,375; 2,769; 3,818 | 345 |
| search.leaders | 562 | 133; 363; 993; 1,562 | 108 |
| search.links | 562 | 195; 986; 2,217; 3,159 | 219 |
| search.commit | 558 | 13; 32; 53; 105 | 9.3 |
| derived.total | 36 | 345; 700; 2,268; 2,268 | 15 |
| erasure.pass | 47 | 6,018; 7,073; 9,572; 9,572 | 286 |
| serve.discovery.read_unstored_links | 143454 | 4.0; 12; 40; 1,511 | 937 |
| serve.erasure.settle_markers | 907215 | 6.6; 11; 19; 202 | 6,628 |
| markers in a search (a count) | 561 | 8,660; 21,148; 25,624; 37,525 | 6,116 |
| raft.queue of the control group | 66537 | 0.0; 0.7; 1.6; 5.1 | 9.1 |
| raft.write of the control group | 193349 | 1.2; 2.8; 7.2; 68 | 306 |

### Rounds, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| plan: regroup.describe | 24 | 175 | 13 | 19 | 75 | 76; 526 | 19; 8; 20; 9; 0; 44 | stolen 67%, busy 33% | 18; 10; 24; 42; 0; 5 | 6.9× | 19; storage 343 ×4, storage 349 ×2, storage 444 ×2 |
| plan: partition.flush | 24 | 239 | 2,152 | 3,135 | 3,748 | 3,749; 3,882 | 19; 5; 25; 6; 1; 44 | waiting 88%, stolen 12% | 19; 5; 26; 11; 1; 38 | 1.8× | 24; collector 276 ×1, collector 268 ×1, collector 127 ×1 |
| plan: regroup.lookahead | 24 | 173 | 18 | 24 | 68 | 76; 230 | 21; 8; 19; 8; 1; 43 | stolen 42%, busy 42%, waiting 17% | 25; 11; 19; 38; 1; 7 | 6.1× | 19; storage 444 ×3, storage 349 ×2, storage 343 ×2 |
| scan: regroup.prepare | 23 | 175 | 25 | 53 | 160 | 160; 656 | 30; 9; 20; 9; 0; 32 | stolen 61%, busy 30%, waiting 9% | 19; 9; 20; 46; 1; 6 | 6.0× | 20; storage 343 ×2, storage 450 ×2, storage 352 ×2 |
| scan: regroup.scan | 23 | 173 | 1,096 | 1,705 | 2,769 | 2,769; 5,463 | 31; 11; 28; 15; 0; 14 | busy 91%, stolen 9% | 32; 19; 29; 18; 0; 2 | 3.1× | 19; storage 361 ×3, storage 341 ×2, storage 409 ×2 |
| join: regroup.join | 22 | 165 | 1,079 | 1,778 | 2,888 | 2,898; 5,104 | 32; 11; 28; 15; 0; 13 | busy 77%, waiting 14%, stolen 9% | 34; 14; 29; 18; 0; 5 | 2.6× | 18; storage 377 ×2, storage 374 ×2, storage 408 ×2 |
| split: regroup.split | 21 | 172 | 1,157 | 1,826 | 3,332 | 3,332; 7,822 | 38; 9; 19; 9; 0; 24 | busy 95%, stolen 5% | 47; 13; 23; 15; 0; 1 | 2.9× | 15; storage 361 ×4, storage 374 ×3, storage 409 ×2 |
| collect: regroup.collect | 21 | 175 | 1,506 | 1,746 | 1,966 | 1,966; 3,410 | 23; 9; 31; 17; 0; 19 | stolen 76%, busy 24% | 22; 14; 32; 28; 0; 3 | 1.6× | 17; storage 426 ×2, storage 361 ×2, storage 467 ×2 |
| build: regroup.build | 20 | 175 | 2,271 | 3,099 | 4,578 | 4,591; 10,736 | 38; 13; 26; 14; 0; 10 | busy 85%, waiting 10%, stolen 5% | 39; 14; 27; 16; 0; 5 | 1.8× | 18; storage 374 ×2, storage 310 ×2, storage 321 ×1 |
| build: regroup.copy | 20 | 175 | 2,384 | 3,371 | 5,080 | 5,103; 13,677 | 37; 13; 25; 13; 0; 12 | busy 70%, waiting 15%, stolen 10%, called late 5% | 34; 13; 27; 17; 0; 8 | 1.8× | 20; storage 321 ×1, storage 374 ×1, storage 361 ×1 |

### Rounds, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| wait for the flush | 24 | 0.0; 0.0; 283; 283 | 0.3 |

### Each round, s

| Round | Start | Million rows | plan | scan | join | split | wait | collect | build | All |
|---|---|---|---|---|---|---|---|---|---|---|
| 18 | 229 | 142 | 0.3 | 3.1 | 3.6 | 5.2 | 0.0 | 2.3 | 6.7 | 21 |
| 19 | 241 | 142 | 0.2 |  |  |  |  |  |  | not ended |
| 20 | 243 | 142 | 0.3 | 3.4 | 3.1 | 2.0 | 0.0 | 2.0 | 4.5 | 15 |
| 21 | 252 | 150 | 0.1 | 2.8 | 3.0 | 5.3 | 0.0 | 2.3 | 4.7 | 18 |
| 22 | 263 | 206 | 0.3 | 3.3 | 4.4 | 2.7 | 0.0 | 2.9 | 11 | 25 |
| 23 | 274 | 182 | 0.1 | 5.8 | 5.5 | 7.8 | 0.0 | 2.7 | 5.2 | 27 |
| 24 | 293 | 182 | 0.2 | 3.3 | 4.1 | 4.1 | 0.0 | 2.6 | 5.7 | 20 |
| 1 | 42 | 82 | 0.2 | 0.6 | 3.5 | 2.6 | 0.0 | 3.4 | 5.7 | 16 |
| 2 | 48 | 82 | 0.2 | 2.9 | 3.4 | 3.8 | 0.0 | 2.2 | 4.3 | 17 |
| 3 | 59 | 115 | 0.2 | 2.9 | 2.7 | 3.8 | 0.0 | 2.4 | 3.6 | 16 |
| 4 | 68 | 110 | 0.1 | 2.4 | 2.4 | 2.6 | 0.0 | 1.9 | 6.5 | 16 |
| 5 | 76 | 117 | 0.1 | 3.9 | 3.0 | 3.1 | 0.0 | 1.6 | 3.5 | 15 |
| 6 | 90 | 153 | 0.2 | 1.5 | 2.1 | 3.9 | 0.0 | 2.4 | 8.6 | 19 |
| 7 | 102 | 154 | 0.2 | 4.8 | 2.4 | 4.7 | 0.0 | 1.9 | 3.7 | 18 |
| 8 | 121 | 137 | 0.2 | 1.0 | 1.4 | 3.6 | 0.0 | 1.9 | 5.2 | 13 |
| 9 | 127 | 137 | 0.1 | 2.7 | 2.5 | 2.6 | 0.0 | 1.9 | 7.2 | 17 |
| 10 | 136 | 126 | 0.6 | 2.7 | 3.5 | 5.2 | 0.0 | 1.8 | 3.9 | 18 |
| 11 | 155 | 101 | 0.1 | 1.4 | 1.2 | 1.6 | 0.0 | 1.7 | 3.1 | 9.0 |
| 12 | 159 | 101 | 0.1 | 3.4 | 1.4 | 3.3 | 0.0 | 2.3 | 4.7 | 15 |
| 13 | 168 | 175 | 0.1 | 2.9 | 3.2 | 2.9 | 0.0 | 3.1 | 14 | 26 |
| 14 | 185 | 146 | 0.4 | 3.7 |  |  |  |  |  | not ended |
| 15 | 190 | 146 | 0.2 | 1.8 | 1.8 | 2.5 | 0.0 | 3.0 | 7.1 | 17 |
| 16 | 197 | 146 | 0.1 | 4.0 | 4.4 | 2.9 | 0.0 | 3.6 |  | not ended |
| 17 | 208 | 181 | 0.1 | 4.0 | 5.1 |  |  |  |  | not ended |

### Reads, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| query.count | 86 | 155 | 213 | 341 | 522 | 557; 4,999 | 29; 8; 21; 10; 0; 32 | stolen 38%, busy 38%, waiting 23% | 28; 11; 23; 19; 0; 19 | 3.6× | 60; storage 361 ×5, storage 343 ×4, storage 409 ×3 |
| query.lookup | 1366 | 155 | 21 | 63 | 185 | 217; 1,577 | 28; 10; 24; 13; 0; 26 | busy 50%, stolen 32%, waiting 14%, called late 5% | 27; 17; 27; 23; 0; 7 | 7.4× | 173; storage 398 ×56, storage 343 ×53, storage 374 ×49 |
| query.search | 85 | 155 | 75 | 173 | 279 | 292; 1,755 | 24; 9; 23; 11; 0; 33 | busy 51%, stolen 25%, waiting 21%, called late 4% | 30; 14; 25; 18; 0; 13 | 4.9× | 58; storage 343 ×4, storage 409 ×4, storage 374 ×4 |
| query.stream | 2 | 177 | 1,490 | 1,996 | 2,370 | 2,448; 2,448 | 27; 15; 27; 13; 0; 18 | called late 50%, busy 50% | 27; 34; 23; 16; 0; 0 | 2.2× | 2; storage 304 ×1, storage 470 ×1 |

### Reads, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| read.head | 2315 | 29; 125; 648; 1,350 | 144 |
| query.count | 216 | 1,135; 3,622; 7,209; 9,701 | 364 |
| query.lookup | 1684 | 246; 783; 1,757; 2,574 | 588 |
| query.search | 161 | 341; 1,214; 2,793; 3,322 | 83 |
| query.stream | 4 | 2,443; 2,448; 2,448; 2,448 | 8.5 |
| serve.query.scan | 488468 | 2.8; 554; 2,666; 8,293 | 90,846 |
| scan.ledger | 156275 | 12; 221; 748; 3,114 | 11,823 |
| scan.provisional | 68535 | 882; 2,248; 3,244; 3,443 | 71,467 |

### Erasures, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| subject: export | 100 | 15 | 1,722 | 2,487 | 2,917 | 2,917; 5,825 | 9; 5; 27; 8; 0; 51 | waiting 92%, stolen 8% | 8; 4; 25; 10; 0; 52 | 1.5× | 14; query 11 ×28, query 5 ×24, query 12 ×7 |
| subject: index | 100 | 175 | 15,414 | 16,403 | 18,515 | 18,531; 31,448 | 21; 9; 19; 10; 0; 41 | waiting 36%, busy 35%, stolen 29% | 25; 12; 25; 15; 0; 22 | 2.0× | 14; storage 361 ×55, storage 374 ×9, storage 383 ×6 |
| subject: log_replica | 100 | 283 | 5,285 | 6,373 | 8,490 | 8,494; 11,248 | 17; 6; 25; 7; 2; 44 | waiting 81%, stolen 13%, new leader 6% | 13; 5; 23; 11; 1; 47 | 1.4× | 52; collector 81 ×21, collector 241 ×20, collector 169 ×3 |
| subject: reader | 100 | 476 | 1,279 | 1,963 | 3,593 | 3,593; 9,057 | 16; 6; 21; 8; 1; 48 | waiting 86%, stolen 8%, busy 6% | 4; 2; 8; 4; 1; 81 | 2.4× | 31; controller 0 ×25, query 5 ×21, query 4 ×5 |
| subject: spill | 100 | 283 | 5,285 | 6,378 | 8,490 | 8,494; 11,248 | 17; 6; 25; 7; 2; 44 | waiting 81%, stolen 13%, new leader 6% | 13; 5; 23; 11; 1; 47 | 1.4× | 52; collector 81 ×21, collector 241 ×20, collector 169 ×3 |
| subject: storage_replica | 100 | 175 | 15,414 | 16,403 | 18,515 | 18,531; 31,448 | 21; 9; 19; 10; 0; 41 | waiting 36%, busy 35%, stolen 29% | 25; 12; 25; 15; 0; 22 | 2.0× | 14; storage 361 ×55, storage 374 ×9, storage 383 ×6 |
| links: export | 100 | 15 | 1,569 | 2,487 | 2,958 | 2,958; 5,601 | 8; 4; 27; 8; 0; 52 | waiting 68%, stolen 32% | 6; 3; 21; 15; 0; 54 | 1.4× | 10; query 13 ×33, query 10 ×23, query 11 ×13 |
| links: index | 100 | 175 | 13,477 | 14,066 | 14,735 | 14,735; 27,646 | 24; 10; 20; 10; 0; 37 | stolen 46%, waiting 37%, busy 17% | 27; 12; 24; 16; 0; 20 | 1.5× | 15; storage 361 ×49, storage 374 ×7, storage 383 ×6 |
| links: log_replica | 100 | 283 | 5,498 | 6,498 | 8,595 | 8,730; 11,379 | 17; 5; 24; 7; 1; 45 | waiting 80%, stolen 16%, new leader 4% | 16; 5; 24; 11; 1; 41 | 1.6× | 29; collector 30 ×21, collector 151 ×20, collector 259 ×4 |
| links: reader | 100 | 476 | 1,072 | 1,886 | 3,628 | 3,628; 5,946 | 17; 7; 21; 8; 1; 46 | waiting 85%, stolen 12%, busy 3% | 5; 2; 12; 6; 2; 73 | 1.5× | 21; collector 114 ×21, storage 430 ×20, controller 1 ×11 |
| links: spill | 100 | 283 | 5,498 | 6,498 | 8,595 | 8,730; 11,379 | 17; 5; 24; 7; 1; 45 | waiting 79%, stolen 17%, new leader 4% | 16; 5; 24; 12; 1; 41 | 1.6× | 29; collector 30 ×21, collector 151 ×20, collector 259 ×4 |
| links: storage_replica | 100 | 175 | 13,477 | 14,066 | 14,735 | 14,735; 27,646 | 24; 10; 20; 10; 0; 37 | stolen 46%, waiting 37%, busy 17% | 27; 12; 24; 16; 0; 20 | 1.5× | 15; storage 361 ×49, storage 374 ×7, storage 383 ×6 |

### Erasures, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| filing to completion | 136 | 28,624; 39,903; 47,250; 48,702 | 3,964 |
| its pass | 100 | 5,312; 7,073; 9,572; 9,572 | 589 |
| filing to the start of its pass | 100 | 3,107; 5,471; 7,478; 7,478 | 280 |
| its pass to the last acknowledgement of its links | 100 | 14,735; 23,036; 27,646; 27,646 | 1,613 |
| from there to completion | 100 | 673; 16,752; 18,899; 18,899 | 315 |

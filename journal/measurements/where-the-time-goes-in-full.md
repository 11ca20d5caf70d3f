# Where the time goes: the output of the script

`scripts/tabulate-phases` for the runs of [the table](where-the-time-goes.md). Times of rounds count from the start of the trace, which is 5 s before the load in a and 14 s in c.

## a: 3.1M with erased senders

500 machines; 0 spans dropped; clock offsets in ms (lowest; median; highest): -160; 13; 71

### Machines

| Role | Count | %: computing; system calls; outside the process; stolen; disk wait; idle | Cores used | Busy or stolen %: median; 90%; highest | Stolen %: the same | Pauses a minute of 20; 50; 200 ms | TCP retransmissions/s | % of the time in a store operation |
|---|---|---|---|---|---|---|---|---|
| controller | 3 | 2; 1; 4; 5; 1; 86 | 1.8 | 9.7; 20; 20 | 5.0; 6.0; 6.0 | 0.0; 0.0; 0.0 | 0.4 | 0.0 |
| query | 15 | 5; 3; 16; 13; 0; 63 | 3.7 | 34; 58; 65 | 12; 25; 41 | 1.4; 0.1; 0.0 | 0.4 | 0.0 |
| collector | 283 | 9; 4; 20; 13; 2; 54 | 90 | 43; 59; 77 | 9.0; 31; 57 | 4.8; 0.5; 0.0 | 0.6 | 30 |
| storage | 175 | 10; 5; 13; 10; 1; 61 | 49 | 35; 54; 76 | 8.1; 24; 45 | 6.8; 0.5; 0.0 | 1.7 | 71 |
| prober | 1 | 0; 0; 7; 11; 0; 81 | 0.3 | 19; 19; 19 | 11; 11; 11 | 0.5; 0.0; 0.0 | 1.9 | 0.0 |
| generator | 23 | 10; 3; 6; 18; 0; 63 | 18 | 32; 57; 67 | 13; 37; 47 | 2.3; 0.2; 0.0 | 8.2 | 0.0 |
| collector, leader | 267 | 9; 4; 20; 12; 2; 54 | 86 | 43; 59; 75 | 8.8; 29; 50 | 4.2; 0.4; 0.0 | 0.6 | 32 |
| delegate for markers | 33 | 7; 3; 19; 17; 1; 53 | 9.8 | 46; 66; 77 | 12; 41; 57 | 7.4; 0.8; 0.0 | 0.6 | 13 |
| controller leader | 1 | 4; 2; 7; 6; 1; 79 | 1.1 | 20; 20; 20 | 6.0; 6.0; 6.0 | 0.0; 0.0; 0.0 | 1.3 | 0.0 |

### An acknowledgement, ms, 196,107 batches

| Phase | % of the batches | Median; p99 | Mean of all | Mean of the slowest 1% | % of that in a pause; beside a store operation | Longest phase in % of them | p99 by machine: median; 90%; highest |
|---|---|---|---|---|---|---|---|
| sender: behind its schedule | 100 | 0.8; 12 | 1.4 | 4.4 | 25; 0 | 1 | 7.0; 28; 39 |
| sender to receiver, with gzip | 100 | 2.5; 37 | 4.7 | 39 | 30; 25 | 11 | 28; 82; 809 |
| receiver: body and admission | 100 | 0.0; 0.4 | 0.0 | 0.1 | 6; 24 | 0 | 0.4; 0.9; 24 |
| receiver: wait for credit or a leader | 100 | 0.0; 4.7 | 0.3 | 11 | 3; 24 | 3 | 4.7; 17; 271 |
| to the leader | 100 | 1.9; 37 | 3.7 | 35 | 24; 56 | 11 | 28; 94; 775 |
| leader: admit, decode and match | 100 | 0.8; 14 | 1.5 | 16 | 12; 43 | 5 | 8.2; 41; 349 |
| commit delay | 100 | 11; 38 | 13 | 16 | 1; 42 | 0 | 38; 39; 40 |
| commit starts late | 100 | 0.3; 7.4 | 0.8 | 3.3 | 24; 51 | 0 | 5.0; 21; 71 |
| to the follower | 100 | 2.9; 22 | 3.9 | 9.4 | 12; 59 | 2 | 20; 45; 183 |
| follower: queue | 100 | 0.1; 2.8 | 0.2 | 0.4 | 6; 26 | 0 | 2.1; 9.1; 70 |
| follower: write and fsync | 100 | 1.4; 18 | 2.3 | 3.4 | 9; 22 | 0 | 11; 37; 160 |
| back from the follower | 100 | 1.4; 16 | 2.3 | 11 | 24; 59 | 3 | 11; 35; 211 |
| leader: rest of its fsync | 100 | 0.0; 3.4 | 0.2 | 2.2 | 24; 35 | 1 | 1.3; 13; 173 |
| leader: apply | 100 | 0.2; 4.2 | 0.4 | 4.2 | 16; 62 | 1 | 3.2; 13; 302 |
| back from the leader | 100 | 1.6; 21 | 2.8 | 21 | 28; 58 | 5 | 15; 56; 708 |
| late link: queue of the receiver | 64 | 0.1; 40 | 1.3 | 42 | 3; 36 | 13 | 15; 71; 250 |
| late link: hops | 64 | 13; 101 | 11 | 93 | 26; 27 | 33 | 17; 58; 620 |
| late link: queues of the delegates | 64 | 14; 64 | 10 | 46 | 17; 10 | 9 | 25; 63; 71 |
| late link: controller leader | 64 | 10; 21 | 6.9 | 9.9 | 0; 0 | 0 | 21; 21; 21 |
| back to the sender | 100 | 2.5; 26 | 3.9 | 9.4 | 17; 25 | 2 | 21; 36; 70 |
| late link, not split | 0.0 | 26; 47 | 0.0 | 0.0 | 0; 0 | 0 | 26; 47; 47 |
| **all** | 100 | 64; 246 | 71 | 378 | 19; 33 | 100 |  |

### The same batches with phases subtracted, ms

| Without | Median; p90; p99; p99.9 |
|---|---|
| nothing | 64; 116; 246; 560 |
| the sender | 55; 102; 221; 502 |
| late links | 36; 68; 153; 386 |
| the forwarding hop | 59; 106; 220; 494 |
| the commit delay | 53; 98; 229; 546 |
| replication | 56; 104; 229; 536 |
| fsyncs | 62; 112; 242; 552 |
| waits for credit and failed attempts | 64; 115; 243; 546 |
| late links, the forwarding hop | 31; 58; 124; 290 |
| the sender, late links, the forwarding hop | 22; 45; 90; 209 |
| pauses | 64; 111; 214; 459 |

### Acknowledgements without a failed attempt by stolen time, ms

| Highest stolen % on the path, in the previous second | % of the batches | % of those of 246 ms or more | Median; p90; p99 |
|---|---|---|---|
| 00 to 20 | 14 | 0.2 | 26; 51; 71 |
| 00 to 20, late link | 14 | 2.1 | 63; 91; 145 |
| 20 to 40 | 12 | 1.3 | 37; 64; 121 |
| 20 to 40, late link | 24 | 8.6 | 75; 111; 193 |
| 40 or more | 10 | 8.9 | 48; 94; 232 |
| 40 or more, late link | 26 | 79 | 92; 162; 375 |

### Acknowledgements by takeovers, ms

| The partition changed its leader within 10 s | % of the batches | % of those of 246 ms or more | Median; p90; p99 |
|---|---|---|---|
| no | 91 | 75 | 63; 113; 230 |
| yes | 8.6 | 25 | 74; 147; 371 |

### The forwarding hop, both ways, ms

| Seconds since the last message of that pair | % of the batches | % of those of 50 ms or more | Median; p90; p99 |
|---|---|---|---|
| 00 to 10 | 90 | 72 | 3.3; 9.9; 44 |
| 10 to 30 | 9.0 | 11 | 3.7; 13; 54 |
| 30 to 60 | 0.6 | 2.1 | 6.9; 34; 95 |
| 60 or more | 0.6 | 16 | 36; 80; 203 |

### The slowest 1%, by machine

| Machine | % of them | Most often | % in those phases: computing; system calls; outside the process; stolen; disk wait; idle |
|---|---|---|---|
| collector 262 | 9.1 | late link: hops | 4; 2; 13; 75; 0; 5 |
| collector 297 | 6.1 | late link: hops | 3; 2; 14; 78; 0; 3 |
| collector 200 | 6.0 | late link: hops | 9; 4; 17; 67; 0; 3 |
| collector 88 | 4.8 | late link: hops | 2; 1; 12; 84; 0; 2 |
| collector 78 | 3.8 | to the leader | 10; 2; 14; 64; 0; 10 |
| collector 32 | 3.7 | late link: hops | 2; 3; 14; 73; 1; 6 |
| generator 486 | 2.5 | back to the sender | 19; 6; 0; 66; 0; 8 |
| collector 171 | 2.5 | sender to receiver, with gzip | 5; 2; 15; 75; 0; 3 |
| collector 284 | 1.9 | sender to receiver, with gzip | 15; 5; 30; 49; 0; 2 |
| query 17 | 1.7 | late link: queues of the delegates | 21; 7; 40; 27; 0; 4 |
| all 193 | 100 |  | 9; 4; 15; 59; 1; 13 |

The sampled batches show 130 takeovers in 107 of 243 partitions, and at most 3 in one.

### Searches for links, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| search: leaders | 230 | 230 | 10 | 21 | 133 | 142; 1,307 | 10; 4; 21; 10; 2; 53 | stolen 66%, new leader 21%, waiting 12%, busy 1% | 14; 6; 23; 29; 1; 26 | 14.8× | 114; collector 133 ×11, collector 114 ×7, collector 253 ×7 |
| search: links | 230 | 149 | 16 | 41 | 134 | 135; 1,704 | 18; 6; 15; 10; 1; 50 | stolen 75%, waiting 14%, busy 11% | 13; 9; 21; 46; 0; 11 | 10.3× | 64; storage 353 ×21, storage 440 ×18, storage 442 ×15 |
| discovery: leaders | 15 | 230 | 1,749 | 2,676 | 3,442 | 3,446; 4,563 | 10; 4; 20; 10; 2; 55 | waiting 67%, stolen 33% | 9; 4; 18; 15; 2; 53 | 2.0× | 15; collector 276 ×1, collector 107 ×1, collector 219 ×1 |
| discovery: links | 29 | 158 | 14 | 85 | 702 | 702; 1,923 | 13; 6; 15; 11; 1; 54 | waiting 48%, stolen 31%, busy 21% | 13; 7; 15; 14; 0; 51 | 22.5× | 24; storage 353 ×3, storage 344 ×2, storage 442 ×2 |

### Searches for links, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| search.total | 229 | 349; 1,271; 2,032; 2,526 | 131 |
| search.leaders | 230 | 142; 923; 1,307; 1,670 | 72 |
| search.links | 230 | 135; 545; 1,704; 1,855 | 57 |
| search.commit | 229 | 9.0; 15; 27; 31 | 2.2 |
| derived.total | 18 | 672; 870; 1,077; 1,077 | 11 |
| erasure.pass | 15 | 4,587; 5,870; 6,007; 6,007 | 73 |
| serve.discovery.read_unstored_links | 56654 | 3.4; 9.5; 38; 1,654 | 383 |
| serve.erasure.settle_markers | 17616 | 10; 16; 24; 49 | 193 |
| markers in a search (a count) | 229 | 2,362; 6,557; 7,317; 7,657 | 751 |
| raft.queue of the control group | 11048 | 0.0; 1.0; 2.2; 4.1 | 2.2 |
| raft.write of the control group | 32689 | 1.3; 3.5; 9.9; 65 | 61 |

### Rounds, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| plan: regroup.describe | 4 | 175 | 20 | 26 | 73 | 109; 490 | 12; 7; 12; 9; 0; 59 | stolen 75%, busy 25% | 7; 2; 14; 75; 0; 2 | 3.0× | 4; storage 440 ×1, storage 442 ×1, storage 437 ×1 |
| plan: partition.flush | 4 | 228 | 1,788 | 2,741 | 3,458 | 3,479; 4,597 | 9; 4; 20; 10; 2; 55 | waiting 75%, new leader 25% | 11; 4; 21; 14; 3; 46 | 2.1× | 4; collector 279 ×1, collector 295 ×1, collector 238 ×1 |
| plan: regroup.lookahead | 4 | 174 | 22 | 28 | 529 | 898; 905 | 22; 10; 13; 10; 0; 46 | stolen 50%, waiting 25%, busy 25% | 4; 4; 10; 43; 0; 39 | 10.3× | 4; storage 339 ×1, storage 461 ×1, storage 437 ×1 |
| scan: regroup.prepare | 4 | 175 | 36 | 75 | 294 | 376; 537 | 27; 9; 15; 11; 1; 37 | stolen 75%, waiting 25% | 11; 9; 14; 63; 0; 3 | 6.7× | 4; storage 367 ×1, storage 406 ×1, storage 440 ×1 |
| scan: regroup.scan | 4 | 174 | 141 | 299 | 924 | 967; 2,612 | 30; 11; 18; 13; 0; 27 | stolen 50%, busy 50% | 24; 18; 29; 28; 0; 0 | 6.9× | 4; storage 382 ×1, storage 459 ×1, storage 354 ×1 |
| join: regroup.join | 4 | 174 | 875 | 1,563 | 1,881 | 2,410; 3,332 | 17; 6; 25; 15; 0; 36 | stolen 75%, busy 25% | 23; 7; 30; 35; 0; 4 | 2.3× | 4; storage 454 ×1, storage 374 ×1, storage 354 ×1 |
| split: regroup.split | 4 | 174 | 898 | 1,171 | 1,796 | 1,820; 3,068 | 25; 9; 15; 10; 0; 40 | busy 100% | 42; 11; 25; 13; 0; 9 | 2.6× | 2; storage 354 ×3, storage 382 ×1 |
| collect: regroup.collect | 4 | 175 | 1,407 | 1,712 | 2,008 | 2,199; 2,786 | 12; 10; 25; 16; 0; 37 | stolen 50%, busy 25%, waiting 25% | 16; 13; 31; 31; 0; 9 | 1.7× | 3; storage 354 ×2, storage 341 ×1, storage 463 ×1 |
| build: regroup.build | 4 | 175 | 1,337 | 2,182 | 3,193 | 3,913; 4,782 | 36; 14; 21; 12; 0; 16 | busy 100% | 33; 15; 27; 15; 0; 10 | 1.7× | 3; storage 423 ×2, storage 354 ×1, storage 361 ×1 |
| build: regroup.copy | 4 | 174 | 1,568 | 2,335 | 3,642 | 4,284; 5,124 | 35; 14; 21; 12; 0; 19 | busy 75%, stolen 25% | 29; 17; 27; 23; 0; 4 | 1.8× | 4; storage 382 ×1, storage 354 ×1, storage 459 ×1 |

### Rounds, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| wait for the flush | 4 | 0.0; 4,598; 4,598; 4,598 | 4.6 |

### Each round, s

| Round | Start | Million rows | plan | scan | join | split | wait | collect | build | All |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 53 | 57 | 5.5 | 0.6 | 3.6 | 3.1 | 0.0 | 2.8 | 4.3 | 20 |
| 2 | 83 | 77 | 0.6 | 1.0 | 2.3 | 1.7 | 0.0 | 1.8 | 3.1 | 10 |
| 3 | 90 | 63 | 0.3 | 3.0 | 1.1 | 1.8 | 0.0 | 1.5 | 5.2 | 13 |
| 4 | 127 | 77 | 1.0 | 1.5 | 2.6 | 1.8 | 0.0 | 2.2 | 2.8 | 12 |

### Reads, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| query.count | 39 | 156 | 506 | 562 | 667 | 648; 3,179 | 11; 5; 12; 10; 1; 62 | stolen 56%, waiting 36%, busy 8% | 10; 6; 14; 30; 0; 41 | 2.7× | 29; storage 331 ×3, storage 370 ×2, storage 333 ×2 |
| query.lookup | 599 | 157 | 12 | 31 | 99 | 114; 889 | 13; 8; 21; 15; 0; 44 | stolen 66%, waiting 17%, busy 11%, called late 6% | 13; 7; 16; 43; 0; 21 | 10.2× | 130; storage 382 ×33, storage 353 ×26, storage 463 ×26 |
| query.search | 42 | 156 | 47 | 85 | 189 | 239; 964 | 15; 6; 13; 10; 1; 56 | stolen 71%, waiting 21%, busy 7% | 14; 6; 12; 46; 1; 21 | 5.9× | 27; storage 463 ×7, storage 353 ×4, storage 442 ×3 |
| query.stream | 1 | 175 | 572 | 960 | 1,071 | 1,071; 1,071 | 5; 2; 10; 7; 1; 76 | called late 100% | 4; 4; 0; 4; 0; 87 | 1.7× | 1; storage 422 ×1 |

### Reads, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| read.head | 946 | 18; 46; 246; 688 | 27 |
| query.count | 78 | 941; 2,848; 5,480; 5,480 | 98 |
| query.lookup | 678 | 121; 336; 1,211; 1,675 | 121 |
| query.search | 63 | 247; 490; 1,074; 1,074 | 18 |
| query.stream | 1 | 1,071; 1,071; 1,071; 1,071 | 1.1 |
| serve.query.scan | 142597 | 1.1; 104; 1,913; 5,674 | 14,493 |
| scan.ledger | 36067 | 27; 111; 386; 1,672 | 1,710 |
| scan.provisional | 12867 | 816; 1,878; 3,152; 3,331 | 12,806 |
| query.count, failed | 2 | 3,179; 3,179; 3,179; 3,179 | 3.8 |
| query.lookup, failed | 1 | 227; 227; 227; 227 | 0.2 |

### Erasures, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| subject: export | 36 | 15 | 1,453 | 2,567 | 2,930 | 2,933; 3,670 | 5; 3; 16; 13; 0; 63 | waiting 78%, stolen 22% | 5; 3; 15; 13; 0; 64 | 1.6× | 11; query 4 ×7, query 3 ×6, query 12 ×5 |
| subject: index | 36 | 175 | 12,428 | 15,208 | 18,177 | 18,206; 25,842 | 11; 5; 14; 10; 1; 60 | waiting 69%, stolen 31% | 11; 5; 15; 14; 0; 54 | 1.3× | 11; storage 413 ×6, storage 463 ×5, storage 401 ×5 |
| subject: log_replica | 36 | 283 | 4,411 | 5,531 | 7,208 | 7,224; 8,205 | 8; 3; 20; 13; 2; 54 | stolen 53%, waiting 39%, new leader 8% | 8; 3; 19; 26; 2; 42 | 1.6× | 28; collector 101 ×3, collector 209 ×2, collector 201 ×2 |
| subject: reader | 36 | 476 | 1,171 | 1,940 | 3,579 | 3,592; 4,818 | 8; 4; 16; 12; 1; 59 | stolen 50%, waiting 44%, new leader 6% | 3; 2; 8; 17; 1; 68 | 2.9× | 23; storage 319 ×3, controller 1 ×3, collector 297 ×3 |
| subject: spill | 36 | 283 | 4,411 | 5,537 | 7,208 | 7,224; 8,205 | 8; 3; 20; 13; 2; 54 | stolen 53%, waiting 39%, new leader 8% | 8; 3; 19; 26; 2; 42 | 1.6× | 28; collector 101 ×3, collector 209 ×2, collector 201 ×2 |
| subject: storage_replica | 36 | 175 | 12,428 | 15,208 | 18,177 | 18,206; 25,842 | 11; 5; 14; 10; 1; 60 | waiting 69%, stolen 31% | 11; 5; 15; 14; 0; 54 | 1.3× | 11; storage 413 ×6, storage 463 ×5, storage 401 ×5 |
| links: export | 36 | 15 | 1,506 | 2,637 | 3,102 | 3,133; 3,614 | 5; 2; 16; 13; 0; 64 | waiting 81%, stolen 19% | 4; 2; 15; 16; 0; 62 | 1.7× | 10; query 5 ×7, query 15 ×6, query 14 ×4 |
| links: index | 36 | 175 | 11,165 | 16,489 | 17,402 | 17,402; 25,790 | 12; 5; 14; 10; 1; 58 | waiting 64%, stolen 36% | 11; 5; 14; 16; 1; 54 | 1.3× | 9; storage 458 ×6, storage 303 ×5, storage 353 ×5 |
| links: log_replica | 36 | 283 | 4,399 | 5,553 | 7,151 | 7,183; 8,319 | 8; 3; 19; 13; 2; 55 | waiting 50%, stolen 42%, new leader 8% | 7; 3; 18; 23; 2; 47 | 1.4× | 14; collector 66 ×4, collector 75 ×3, collector 279 ×3 |
| links: reader | 36 | 476 | 1,156 | 1,885 | 3,609 | 3,628; 3,813 | 9; 3; 16; 12; 1; 59 | waiting 58%, stolen 42% | 3; 1; 7; 12; 1; 75 | 2.5× | 12; collector 88 ×7, controller 2 ×4, storage 319 ×3 |
| links: spill | 36 | 283 | 4,399 | 5,553 | 7,151 | 7,183; 8,319 | 8; 3; 19; 13; 2; 55 | waiting 50%, stolen 42%, new leader 8% | 7; 3; 18; 23; 2; 47 | 1.4× | 14; collector 66 ×4, collector 75 ×3, collector 279 ×3 |
| links: storage_replica | 36 | 175 | 11,165 | 16,489 | 17,402 | 17,402; 25,790 | 12; 5; 14; 10; 1; 58 | waiting 64%, stolen 36% | 11; 5; 14; 16; 1; 54 | 1.3× | 9; storage 458 ×6, storage 303 ×5, storage 353 ×5 |

### Erasures, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| filing to completion | 36 | 29,607; 36,769; 38,611; 38,611 | 1,073 |
| its pass | 36 | 4,605; 5,870; 6,007; 6,007 | 174 |
| filing to the start of its pass | 36 | 4,492; 7,019; 8,349; 8,349 | 145 |
| its pass to the last acknowledgement of its links | 36 | 17,402; 24,812; 25,790; 25,790 | 605 |
| from there to completion | 36 | 574; 16,313; 16,437; 16,437 | 148 |

## b: 10M without erased senders

500 machines; 0 spans dropped; clock offsets in ms (lowest; median; highest): -218; -41; 19

### Machines

| Role | Count | %: computing; system calls; outside the process; stolen; disk wait; idle | Cores used | Busy or stolen %: median; 90%; highest | Stolen %: the same | Pauses a minute of 20; 50; 200 ms | TCP retransmissions/s | % of the time in a store operation |
|---|---|---|---|---|---|---|---|---|
| controller | 3 | 2; 1; 4; 6; 0; 88 | 1.5 | 3.7; 29; 29 | 2.1; 14; 14 | 0.2; 0.0; 0.0 | 0.9 | 0.0 |
| query | 15 | 2; 1; 11; 10; 0; 76 | 2.1 | 24; 32; 46 | 8.8; 18; 30 | 1.2; 0.0; 0.0 | 0.2 | 0.0 |
| collector | 283 | 15; 6; 27; 12; 1; 39 | 135 | 60; 70; 78 | 8.6; 27; 54 | 6.0; 0.6; 0.0 | 1.9 | 48 |
| storage | 175 | 15; 7; 17; 13; 0; 48 | 69 | 49; 66; 81 | 9.2; 29; 46 | 10.8; 0.7; 0.0 | 4.6 | 85 |
| prober | 1 | 0; 0; 7; 12; 0; 81 | 0.3 | 19; 19; 19 | 12; 12; 12 | 0.0; 0.0; 0.0 | 1.8 | 0.0 |
| generator | 23 | 26; 5; 10; 19; 0; 40 | 37 | 58; 78; 94 | 15; 41; 56 | 6.4; 0.6; 0.0 | 39 | 0.0 |
| collector, leader | 257 | 16; 6; 28; 10; 1; 39 | 127 | 60; 69; 76 | 8.1; 19; 53 | 4.1; 0.4; 0.0 | 2.0 | 52 |
| delegate for markers | 17 | 4; 1; 13; 11; 0; 71 | 3.2 | 24; 64; 71 | 9.5; 21; 30 | 1.6; 0.2; 0.0 | 0.5 | 6.8 |
| controller leader | 1 | 4; 2; 9; 14; 0; 71 | 1.2 | 29; 29; 29 | 14; 14; 14 | 0.0; 0.0; 0.0 | 2.6 | 0.0 |

### An acknowledgement, ms, 156,061 batches

| Phase | % of the batches | Median; p99 | Mean of all | Mean of the slowest 1% | % of that in a pause; beside a store operation | Longest phase in % of them | p99 by machine: median; 90%; highest |
|---|---|---|---|---|---|---|---|
| sender: behind its schedule | 100 | 0.7; 516 | 16 | 34 | 14; 0 | 1 | 14; 279; 914 |
| sender to receiver, with gzip | 100 | 3.3; 235 | 14 | 37 | 23; 37 | 1 | 203; 399; 1,571 |
| receiver: body and admission | 100 | 0.0; 0.7 | 0.2 | 5.5 | 7; 57 | 0 | 0.6; 1.4; 413 |
| receiver: wait for credit or a leader | 100 | 0.0; 1,382 | 36 | 2,278 | 1; 51 | 84 | 1,340; 2,365; 3,511 |
| to the leader | 100 | 2.1; 64 | 5.2 | 34 | 15; 92 | 0 | 45; 113; 422 |
| leader: admit, decode and match | 100 | 0.7; 295 | 10 | 167 | 14; 86 | 0 | 63; 528; 1,649 |
| commit delay | 100 | 18; 38 | 18 | 12 | 8; 78 | 0 | 38; 39; 39 |
| commit starts late | 100 | 0.7; 21 | 1.5 | 8.4 | 34; 84 | 0 | 13; 42; 244 |
| to the follower | 100 | 4.6; 48 | 7.1 | 17 | 17; 86 | 0 | 40; 88; 286 |
| follower: queue | 100 | 0.1; 9.0 | 0.5 | 0.7 | 9; 63 | 0 | 5.6; 22; 126 |
| follower: write and fsync | 100 | 1.8; 22 | 2.9 | 3.5 | 5; 48 | 0 | 14; 51; 220 |
| back from the follower | 100 | 1.6; 44 | 3.8 | 22 | 15; 86 | 0 | 32; 79; 229 |
| leader: rest of its fsync | 100 | 0.0; 2.9 | 0.2 | 4.8 | 11; 93 | 0 | 1.0; 18; 312 |
| leader: apply | 100 | 0.4; 20 | 1.4 | 9.1 | 11; 81 | 0 | 15; 50; 144 |
| back from the leader | 100 | 1.9; 58 | 4.7 | 20 | 19; 93 | 0 | 49; 92; 433 |
| back to the sender | 100 | 2.9; 182 | 11 | 20 | 11; 50 | 0 | 25; 206; 609 |
| failed attempts and their delays | 0.1 | 11,090; 22,737 | 16 | 1,561 | 1; 0 | 13 | 16,636; 22,737; 24,417 |
| **all** | 100 | 52; 1,982 | 147 | 4,233 | 2; 34 | 100 |  |

### The same batches with phases subtracted, ms

| Without | Median; p90; p99; p99.9 |
|---|---|
| nothing | 52; 187; 1,982; 9,788 |
| the sender | 40; 87; 1,909; 9,743 |
| late links | 52; 187; 1,982; 9,788 |
| the forwarding hop | 46; 161; 1,930; 9,788 |
| the commit delay | 29; 170; 1,967; 9,788 |
| replication | 41; 160; 1,930; 9,788 |
| fsyncs | 49; 182; 1,972; 9,788 |
| waits for credit and failed attempts | 51; 168; 932; 1,714 |
| late links, the forwarding hop | 46; 161; 1,930; 9,788 |
| the sender, late links, the forwarding hop | 34; 66; 1,854; 9,743 |
| pauses | 51; 168; 1,883; 9,604 |

### Acknowledgements without a failed attempt by stolen time, ms

| Highest stolen % on the path, in the previous second | % of the batches | % of those of 1,983 ms or more | Median; p90; p99 |
|---|---|---|---|
| 00 to 20 | 41 | 17 | 42; 68; 543 |
| 20 to 40 | 37 | 53 | 54; 143; 2,294 |
| 40 or more | 22 | 30 | 89; 670; 2,109 |

### Acknowledgements by takeovers, ms

| The partition changed its leader within 10 s | % of the batches | % of those of 1,983 ms or more | Median; p90; p99 |
|---|---|---|---|
| no | 80 | 7.4 | 50; 132; 970 |
| yes | 20 | 93 | 62; 881; 4,623 |

### The forwarding hop, both ways, ms

| Seconds since the last message of that pair | % of the batches | % of those of 50 ms or more | Median; p90; p99 |
|---|---|---|---|
| 00 to 10 | 99 | 99 | 4.1; 21; 95 |
| 10 to 30 | 0.9 | 0.7 | 4.8; 19; 77 |
| 30 to 60 | 0.1 | 0.2 | 9.1; 55; 396 |
| 60 or more | 0.0 | 0.3 | 54; 197; 436 |

### The slowest 1%, by machine

| Machine | % of them | Most often | % in those phases: computing; system calls; outside the process; stolen; disk wait; idle |
|---|---|---|---|
| collector 197 | 6.0 | receiver: wait for credit or a leader | 23; 8; 32; 17; 0; 19 |
| collector 296 | 5.3 | receiver: wait for credit or a leader | 25; 8; 39; 18; 0; 9 |
| collector 34 | 5.3 | receiver: wait for credit or a leader | 22; 12; 39; 22; 0; 4 |
| collector 177 | 4.9 | receiver: wait for credit or a leader | 9; 5; 21; 6; 0; 59 |
| collector 142 | 4.7 | receiver: wait for credit or a leader | 23; 9; 42; 26; 0; 0 |
| collector 54 | 4.2 | receiver: wait for credit or a leader | 20; 7; 28; 16; 1; 28 |
| collector 130 | 3.5 | receiver: wait for credit or a leader | 19; 9; 36; 19; 0; 18 |
| collector 295 | 3.4 | receiver: wait for credit or a leader | 18; 6; 26; 4; 1; 45 |
| collector 83 | 2.9 | receiver: wait for credit or a leader | 7; 3; 20; 8; 1; 62 |
| collector 144 | 2.9 | receiver: wait for credit or a leader | 22; 11; 35; 16; 0; 16 |
| all 66 | 100 |  | 19; 8; 31; 18; 1; 23 |

The sampled batches show 244 takeovers in 153 of 243 partitions, and at most 5 in one.

### Searches for links, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| search: leaders | 62 | 221 | 12 | 39 | 4,086 | 4,177; 10,267 | 18; 7; 29; 9; 1; 35 | new leader 92%, busy 3%, stolen 3%, waiting 2% | 24; 10; 36; 19; 0; 12 | 99.0× | 30; collector 247 ×7, collector 58 ×4, collector 266 ×3 |
| search: links | 62 | 174 | 23 | 62 | 249 | 256; 2,792 | 15; 9; 24; 16; 0; 35 | stolen 82%, waiting 13%, busy 5% | 9; 11; 21; 47; 0; 12 | 7.2× | 28; storage 454 ×7, storage 324 ×5, storage 459 ×5 |
| discovery: leaders | 7 | 221 | 2,671 | 3,503 | 7,864 | 7,864; 11,624 | 18; 6; 29; 8; 1; 38 | new leader 100% | 22; 9; 34; 18; 0; 17 | 4.0× | 6; collector 58 ×2, collector 54 ×1, collector 130 ×1 |
| discovery: links | 10 | 174 | 22 | 68 | 514 | 624; 1,773 | 18; 11; 27; 18; 0; 25 | stolen 50%, waiting 30%, busy 20% | 15; 15; 20; 16; 0; 34 | 15.7× | 9; storage 459 ×2, storage 454 ×1, storage 363 ×1 |

### Searches for links, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| search.total | 62 | 4,786; 7,990; 10,625; 10,625 | 286 |
| search.leaders | 62 | 4,177; 7,431; 10,267; 10,267 | 262 |
| search.links | 62 | 256; 871; 2,792; 2,792 | 23 |
| search.commit | 62 | 7.7; 12; 25; 25 | 0.5 |
| derived.total | 1 | 557; 557; 557; 557 | 0.6 |
| erasure.pass | 5 | 12,812; 17,101; 17,101; 17,101 | 70 |
| serve.discovery.read_unstored_links | 14731 | 4.2; 21; 2,856; 5,623 | 1,400 |
| serve.erasure.settle_markers | 1006 | 10; 15; 23; 36 | 10 |
| markers in a search (a count) | 62 | 13; 37; 359; 359 | 1.5 |
| raft.queue of the control group | 1292 | 0.0; 0.8; 2.3; 7.9 | 0.2 |
| raft.write of the control group | 3810 | 0.9; 3.0; 7.2; 38 | 5.4 |

### Rounds, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| plan: regroup.describe | 6 | 175 | 25 | 33 | 148 | 186; 652 | 26; 10; 15; 10; 0; 38 | stolen 83%, busy 17% | 8; 6; 16; 66; 0; 3 | 4.8× | 5; storage 402 ×2, storage 454 ×1, storage 324 ×1 |
| plan: partition.flush | 6 | 223 | 2,273 | 3,123 | 3,652 | 3,804; 7,316 | 16; 6; 27; 9; 1; 41 | new leader 67%, waiting 33% | 22; 9; 36; 17; 1; 15 | 3.2× | 6; collector 296 ×1, collector 44 ×1, collector 202 ×1 |
| plan: regroup.lookahead | 6 | 170 | 25 | 37 | 150 | 162; 1,168 | 36; 11; 18; 12; 0; 24 | stolen 50%, busy 33%, waiting 17% | 16; 9; 29; 14; 1; 31 | 4.6× | 6; storage 354 ×1, storage 316 ×1, storage 402 ×1 |
| scan: regroup.prepare | 6 | 175 | 44 | 79 | 257 | 274; 349 | 24; 9; 17; 13; 0; 37 | stolen 83%, busy 17% | 7; 7; 18; 57; 1; 11 | 3.8× | 5; storage 459 ×2, storage 361 ×1, storage 327 ×1 |
| scan: regroup.scan | 6 | 171 | 330 | 659 | 1,152 | 1,658; 3,060 | 41; 18; 18; 12; 0; 11 | busy 67%, stolen 33% | 30; 18; 25; 20; 0; 8 | 3.0× | 6; storage 304 ×1, storage 324 ×1, storage 460 ×1 |
| join: regroup.join | 6 | 162 | 1,041 | 1,303 | 2,028 | 2,215; 4,936 | 26; 11; 23; 14; 0; 25 | stolen 83%, busy 17% | 26; 13; 24; 30; 0; 6 | 2.1× | 5; storage 454 ×2, storage 421 ×1, storage 440 ×1 |
| split: regroup.split | 6 | 168 | 1,127 | 1,684 | 2,770 | 3,163; 4,955 | 34; 8; 15; 10; 0; 32 | busy 83%, stolen 17% | 43; 18; 21; 17; 0; 2 | 3.0× | 6; storage 354 ×1, storage 332 ×1, storage 460 ×1 |
| collect: regroup.collect | 6 | 175 | 1,740 | 2,072 | 2,222 | 2,343; 4,441 | 15; 9; 27; 19; 0; 30 | stolen 67%, busy 17%, waiting 17% | 17; 11; 25; 29; 0; 19 | 1.6× | 6; storage 401 ×1, storage 417 ×1, storage 404 ×1 |
| build: regroup.build | 6 | 174 | 1,985 | 2,718 | 4,369 | 4,834; 11,138 | 37; 16; 21; 13; 0; 12 | busy 67%, stolen 17%, waiting 17% | 36; 16; 23; 19; 0; 6 | 1.6× | 6; storage 333 ×1, storage 460 ×1, storage 303 ×1 |
| build: regroup.copy | 6 | 174 | 2,029 | 2,786 | 4,667 | 5,017; 11,552 | 35; 16; 21; 13; 0; 15 | busy 50%, waiting 33%, stolen 17% | 30; 16; 22; 17; 0; 14 | 1.7× | 6; storage 439 ×1, storage 387 ×1, storage 460 ×1 |

### Rounds, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| wait for the flush | 6 | 0.0; 7,316; 7,316; 7,316 | 7.3 |

### Each round, s

| Round | Start | Million rows | plan | scan | join | split | wait | collect | build | All |
|---|---|---|---|---|---|---|---|---|---|---|
| 9 | 16 | 112 | 8.6 | 0.8 | 2.3 | 3.2 | 0.0 | 2.6 | 4.4 | 22 |
| 10 | 38 | 73 | 0.4 | 1.0 | 1.9 | 1.8 | 0.0 | 1.8 | 4.3 | 11 |
| 11 | 68 | 115 | 0.1 | 0.7 | 1.9 | 2.0 | 0.0 | 2.1 | 4.1 | 11 |
| 12 | 75 | 114 | 0.8 | 1.9 | 1.9 | 2.4 | 0.0 | 1.7 | 5.1 | 14 |
| 13 | 83 | 220 | 0.2 | 2.8 | 3.2 | 4.4 | 0.0 | 4.5 | 12 | 27 |
| 14 | 98 | 200 | 0.4 | 3.4 | 5.4 | 5.0 | 0.0 | 2.4 | 5.3 | 22 |

### Reads, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| query.count | 28 | 160 | 26 | 68 | 237 | 252; 10,768 | 32; 13; 18; 12; 0; 25 | stolen 50%, waiting 25%, busy 18%, new leader 7% | 24; 13; 18; 26; 0; 19 | 8.9× | 23; storage 353 ×3, storage 459 ×2, storage 349 ×2 |
| query.lookup | 393 | 160 | 18 | 57 | 197 | 222; 1,942 | 22; 9; 21; 14; 0; 33 | stolen 66%, busy 14%, waiting 12%, called late 5%, new leader 4% | 17; 10; 22; 36; 0; 15 | 8.2× | 112; storage 459 ×25, storage 454 ×21, storage 322 ×16 |
| query.search | 26 | 160 | 20 | 79 | 176 | 203; 814 | 10; 6; 15; 12; 0; 57 | stolen 62%, waiting 31%, new leader 4%, busy 4% | 13; 9; 22; 34; 1; 21 | 10.1× | 21; storage 334 ×2, storage 353 ×2, storage 387 ×2 |

### Reads, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| read.head | 662 | 13; 35; 281; 542 | 17 |
| query.count | 65 | 458; 6,349; 10,768; 10,768 | 133 |
| query.lookup | 510 | 234; 765; 3,128; 7,922 | 212 |
| query.search | 58 | 301; 786; 1,207; 1,207 | 21 |
| serve.query.scan | 147456 | 1.4; 38; 409; 10,646 | 5,346 |
| scan.ledger | 35345 | 0.0; 81; 300; 1,757 | 959 |
| scan.provisional | 607 | 3,521; 7,870; 9,573; 9,607 | 2,373 |
| query.count, failed | 2 | 5,261; 5,261; 5,261; 5,261 | 7.8 |
| query.lookup, failed | 2 | 5,482; 5,482; 5,482; 5,482 | 6.9 |

### Erasures, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| subject: export | 28 | 15 | 1,277 | 2,331 | 2,756 | 2,764; 3,594 | 2; 1; 12; 10; 0; 76 | waiting 86%, stolen 14% | 1; 1; 11; 10; 0; 77 | 1.5× | 12; query 11 ×4, query 13 ×4, query 15 ×4 |
| subject: index | 28 | 175 | 26,588 | 32,697 | 40,863 | 42,141; 59,120 | 17; 8; 18; 12; 0; 44 | stolen 57%, waiting 39%, busy 4% | 18; 9; 20; 20; 0; 33 | 1.8× | 9; storage 349 ×6, storage 319 ×5, storage 307 ×4 |
| subject: log_replica | 28 | 283 | 6,185 | 7,417 | 10,762 | 10,886; 13,388 | 15; 5; 27; 12; 1; 39 | new leader 57%, waiting 29%, stolen 14% | 15; 6; 26; 17; 1; 36 | 1.8× | 21; collector 54 ×4, collector 44 ×3, collector 188 ×2 |
| subject: reader | 28 | 476 | 1,745 | 2,989 | 4,107 | 4,137; 9,422 | 14; 6; 22; 12; 1; 45 | waiting 54%, stolen 36%, new leader 7%, busy 4% | 6; 3; 15; 15; 0; 61 | 1.7× | 22; query 7 ×3, query 17 ×3, query 15 ×2 |
| subject: spill | 28 | 283 | 6,185 | 7,417 | 10,762 | 10,886; 13,388 | 15; 5; 27; 12; 1; 39 | new leader 57%, waiting 29%, stolen 14% | 15; 6; 25; 16; 1; 37 | 1.8× | 22; collector 54 ×3, collector 44 ×3, collector 188 ×2 |
| subject: storage_replica | 28 | 175 | 26,588 | 32,697 | 40,863 | 42,141; 59,120 | 17; 8; 18; 12; 0; 44 | stolen 57%, waiting 39%, busy 4% | 18; 9; 20; 20; 0; 33 | 1.8× | 9; storage 349 ×6, storage 319 ×5, storage 307 ×4 |
| links: export | 28 | 15 | 1,714 | 2,583 | 3,280 | 3,280; 3,585 | 2; 1; 12; 10; 0; 75 | waiting 100% | 1; 0; 11; 5; 0; 83 | 1.1× | 6; query 4 ×7, query 16 ×6, query 14 ×5 |
| links: index | 28 | 175 | 20,258 | 31,499 | 33,058 | 33,058; 46,478 | 22; 9; 18; 12; 0; 39 | stolen 57%, waiting 43% | 22; 10; 20; 15; 0; 32 | 1.4× | 6; storage 340 ×7, storage 349 ×6, storage 319 ×5 |
| links: log_replica | 28 | 283 | 6,243 | 7,335 | 10,042 | 10,552; 12,320 | 14; 5; 26; 10; 1; 44 | stolen 46%, new leader 29%, waiting 25% | 7; 3; 19; 23; 1; 48 | 0.8× | 5; collector 89 ×7, collector 209 ×7, collector 298 ×6 |
| links: reader | 28 | 476 | 1,502 | 3,098 | 3,704 | 3,707; 3,918 | 15; 5; 20; 10; 1; 49 | new leader 54%, waiting 29%, stolen 18% | 13; 5; 26; 9; 1; 47 | 3.2× | 6; collector 264 ×7, collector 109 ×6, collector 262 ×5 |
| links: spill | 28 | 283 | 6,243 | 7,335 | 10,042 | 10,552; 12,320 | 14; 5; 26; 10; 1; 44 | stolen 46%, new leader 29%, waiting 25% | 7; 3; 19; 23; 1; 48 | 0.8× | 5; collector 89 ×7, collector 209 ×7, collector 298 ×6 |
| links: storage_replica | 28 | 175 | 20,258 | 31,499 | 33,058 | 33,058; 46,478 | 22; 9; 18; 12; 0; 39 | stolen 57%, waiting 43% | 22; 10; 20; 15; 0; 32 | 1.4× | 6; storage 340 ×7, storage 349 ×6, storage 319 ×5 |

### Erasures, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| filing to completion | 28 | 57,579; 77,300; 83,100; 83,100 | 1,609 |
| its pass | 28 | 12,812; 17,101; 17,101; 17,101 | 359 |
| filing to the start of its pass | 28 | 9,530; 18,048; 19,789; 19,789 | 277 |
| its pass to the last acknowledgement of its links | 28 | 33,058; 46,478; 46,478; 46,478 | 879 |
| from there to completion | 28 | 2,145; 12,722; 12,722; 12,722 | 95 |

## c1: 10M with erased senders, before the faults

500 machines; 0 spans dropped; clock offsets in ms (lowest; median; highest): -166; 14; 86

### Machines

| Role | Count | %: computing; system calls; outside the process; stolen; disk wait; idle | Cores used | Busy or stolen %: median; 90%; highest | Stolen %: the same | Pauses a minute of 20; 50; 200 ms | TCP retransmissions/s | % of the time in a store operation |
|---|---|---|---|---|---|---|---|---|
| controller | 3 | 3; 2; 5; 11; 1; 78 | 2.2 | 13; 42; 42 | 8.2; 23; 23 | 0.0; 0.0; 0.0 | 1.8 | 0.0 |
| query | 15 | 8; 4; 21; 8; 0; 59 | 4.9 | 40; 48; 75 | 4.1; 21; 42 | 0.9; 0.0; 0.0 | 1.0 | 0.0 |
| collector | 283 | 19; 6; 30; 13; 1; 31 | 156 | 69; 80; 94 | 10; 26; 59 | 11.0; 0.6; 0.0 | 3.4 | 50 |
| storage | 175 | 15; 5; 13; 9; 0; 57 | 58 | 40; 58; 89 | 5.7; 23; 50 | 3.2; 0.4; 0.0 | 0.6 | 88 |
| prober | 1 | 0; 0; 7; 8; 0; 85 | 0.3 | 15; 15; 15 | 7.7; 7.7; 7.7 | 0.0; 0.0; 0.0 | 0.3 | 0.0 |
| generator | 23 | 28; 6; 10; 17; 0; 38 | 41 | 56; 76; 93 | 13; 34; 54 | 5.5; 0.3; 0.0 | 54 | 0.0 |
| collector, leader | 259 | 20; 7; 31; 12; 1; 31 | 147 | 69; 80; 90 | 9.6; 23; 57 | 9.8; 0.3; 0.0 | 3.5 | 54 |
| delegate for markers | 33 | 14; 5; 28; 13; 0; 40 | 15 | 68; 81; 90 | 7.8; 39; 52 | 12.0; 1.3; 0.0 | 3.7 | 23 |
| controller leader | 1 | 6; 4; 9; 23; 2; 57 | 1.5 | 42; 42; 42 | 23; 23; 23 | 0.0; 0.0; 0.0 | 5.4 | 0.0 |

### An acknowledgement, ms, 100,603 batches

| Phase | % of the batches | Median; p99 | Mean of all | Mean of the slowest 1% | % of that in a pause; beside a store operation | Longest phase in % of them | p99 by machine: median; 90%; highest |
|---|---|---|---|---|---|---|---|
| sender: behind its schedule | 100 | 0.8; 639 | 21 | 15 | 10; 0 | 0 | 14; 144; 1,214 |
| sender to receiver, with gzip | 98 | 4.3; 202 | 17 | 0.0 | 0; 0 | 0 | 151; 314; 2,616 |
| receiver: body and admission | 98 | 0.0; 0.8 | 0.4 | 0.0 | 0; 0 | 0 | 0.7; 2.0; 1,205 |
| receiver: wait for credit or a leader | 98 | 0.0; 3,874 | 148 | 0.0 | 0; 0 | 0 | 3,825; 4,383; 4,839 |
| to the leader | 98 | 2.9; 105 | 10 | 0.0 | 0; 0 | 0 | 75; 177; 895 |
| leader: admit, decode and match | 98 | 0.9; 495 | 26 | 0.0 | 0; 0 | 0 | 107; 632; 2,071 |
| commit delay | 98 | 17; 38 | 17 | 0.0 | 0; 0 | 0 | 38; 39; 40 |
| commit starts late | 98 | 0.8; 34 | 2.4 | 0.0 | 0; 0 | 0 | 25; 49; 252 |
| to the follower | 98 | 5.4; 77 | 9.6 | 0.0 | 0; 0 | 0 | 49; 132; 484 |
| follower: queue | 98 | 0.1; 19 | 1.0 | 0.0 | 0; 0 | 0 | 8.7; 44; 275 |
| follower: write and fsync | 98 | 1.7; 39 | 3.5 | 0.0 | 0; 0 | 0 | 20; 77; 392 |
| back from the follower | 98 | 2.3; 79 | 7.3 | 0.0 | 0; 0 | 0 | 48; 129; 1,056 |
| leader: rest of its fsync | 98 | 0.0; 22 | 0.8 | 0.0 | 0; 0 | 0 | 3.6; 84; 418 |
| leader: apply | 98 | 0.5; 52 | 3.1 | 0.0 | 0; 0 | 0 | 26; 90; 250 |
| back from the leader | 98 | 2.9; 126 | 12 | 0.0 | 0; 0 | 0 | 89; 161; 1,176 |
| late link: queue of the receiver | 62 | 0.7; 316 | 13 | 0.0 | 0; 0 | 0 | 75; 358; 1,718 |
| late link: hops | 62 | 17; 310 | 21 | 0.0 | 0; 0 | 0 | 52; 172; 464 |
| late link: queues of the delegates | 62 | 15; 132 | 13 | 0.0 | 0; 0 | 0 | 34; 111; 249 |
| late link: controller leader | 62 | 12; 51 | 9.1 | 0.0 | 0; 0 | 0 | 51; 51; 51 |
| back to the sender | 98 | 3.8; 133 | 10 | 0.0 | 0; 0 | 0 | 27; 148; 349 |
| late link, not split | 0.0 | 18; 18 | 0.0 | 0.0 | 0; 0 | 0 | 18; 18; 18 |
| not split | 0.0 | 425; 425 | 0.0 | 0.0 | 0; 0 | 0 | 425; 425; 425 |
| failed attempts and their delays | 2.4 | 16,752; 129,421 | 682 | 50,698 | 1; 0 | 100 | 128,658; 141,634; 150,575 |
| **all** | 100 | 114; 20,426 | 1,027 | 50,714 | 1; 0 | 100 |  |

### The same batches with phases subtracted, ms

| Without | Median; p90; p99; p99.9 |
|---|---|
| nothing | 114; 966; 20,426; 98,574 |
| the sender | 91; 745; 20,409; 98,572 |
| late links | 66; 855; 20,426; 98,574 |
| the forwarding hop | 103; 913; 20,426; 98,574 |
| the commit delay | 95; 952; 20,426; 98,574 |
| replication | 98; 927; 20,426; 98,574 |
| fsyncs | 111; 957; 20,426; 98,574 |
| waits for credit and failed attempts | 107; 468; 1,266; 2,229 |
| late links, the forwarding hop | 56; 798; 20,426; 98,574 |
| the sender, late links, the forwarding hop | 38; 488; 20,409; 98,572 |
| pauses | 111; 863; 20,154; 98,005 |

### Acknowledgements without a failed attempt by stolen time, ms

| Highest stolen % on the path, in the previous second | % of the batches | % of those of 20,427 ms or more | Median; p90; p99 |
|---|---|---|---|
| 00 to 20 | 13 | 0.0 | 46; 106; 1,037 |
| 00 to 20, late link | 8.8 | 0.0 | 86; 170; 1,062 |
| 20 to 40 | 15 | 0.0 | 73; 935; 4,651 |
| 20 to 40, late link | 25 | 0.0 | 122; 779; 4,547 |
| 40 or more | 8.7 | 0.0 | 124; 1,012; 4,446 |
| 40 or more, late link | 30 | 0.0 | 176; 975; 4,698 |

### Acknowledgements by takeovers, ms

| The partition changed its leader within 10 s | % of the batches | % of those of 20,427 ms or more | Median; p90; p99 |
|---|---|---|---|
| no | 70 | 32 | 103; 468; 4,741 |
| yes | 30 | 68 | 174; 3,930; 46,171 |

### The forwarding hop, both ways, ms

| Seconds since the last message of that pair | % of the batches | % of those of 50 ms or more | Median; p90; p99 |
|---|---|---|---|
| 00 to 10 | 100 | 100 | 5.8; 62; 195 |
| 10 to 30 | 0.3 | 0.2 | 6.6; 36; 133 |
| 30 to 60 | 0.0 | 0.0 | 18; 18; 18 |
| 60 or more | 0.0 | 0.1 | 52; 278; 395 |

### The slowest 1%, by machine

| Machine | % of them | Most often | % in those phases: computing; system calls; outside the process; stolen; disk wait; idle |
|---|---|---|---|
| collector 295 | 16 | failed attempts and their delays | 12; 5; 30; 4; 1; 48 |
| collector 36 | 13 | failed attempts and their delays | 17; 8; 40; 18; 0; 17 |
| collector 266 | 11 | failed attempts and their delays | 15; 6; 33; 15; 1; 30 |
| collector 64 | 11 | failed attempts and their delays | 12; 5; 30; 29; 0; 24 |
| collector 276 | 9.2 | failed attempts and their delays | 16; 7; 38; 18; 1; 21 |
| collector 196 | 7.6 | failed attempts and their delays | 14; 6; 30; 12; 1; 38 |
| collector 32 | 6.8 | failed attempts and their delays | 14; 6; 32; 38; 0; 10 |
| collector 116 | 4.6 | failed attempts and their delays | 14; 6; 29; 11; 0; 40 |
| collector 142 | 3.0 | failed attempts and their delays | 14; 5; 33; 6; 0; 42 |
| collector 84 | 2.9 | failed attempts and their delays | 17; 8; 31; 20; 0; 22 |
| all 34 | 100 |  | 14; 6; 32; 16; 1; 31 |

The sampled batches show 268 takeovers in 147 of 243 partitions, and at most 6 in one.

### Searches for links, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| search: leaders | 20 | 217 | 112 | 652 | 8,895 | 9,582; 12,268 | 23; 8; 32; 11; 1; 26 | new leader 80%, busy 10%, stolen 10% | 24; 8; 37; 21; 0; 10 | 91.6× | 10; collector 165 ×3, collector 179 ×3, collector 96 ×3 |
| search: links | 17 | 174 | 164 | 219 | 1,128 | 1,128; 3,038 | 34; 8; 14; 9; 0; 34 | stolen 76%, busy 24% | 30; 9; 19; 41; 0; 1 | 3.1× | 8; storage 359 ×5, storage 401 ×4, storage 461 ×2 |
| discovery: leaders | 4 | 217 | 268 | 1,338 | 9,378 | 10,038; 13,266 | 20; 6; 30; 10; 1; 32 | new leader 100% | 22; 8; 33; 13; 1; 24 | 41.1× | 4; collector 208 ×1, collector 159 ×1, collector 168 ×1 |
| discovery: links | 8 | 174 | 31 | 118 | 822 | 1,049; 3,041 | 15; 5; 13; 8; 0; 57 | stolen 50%, waiting 38%, called late 12% | 14; 4; 15; 25; 0; 42 | 12.8× | 8; storage 384 ×1, storage 421 ×1, storage 461 ×1 |

### Searches for links, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| search.total | 20 | 12,085; 14,402; 14,460; 14,460 | 214 |
| search.leaders | 20 | 9,582; 12,179; 12,268; 12,268 | 184 |
| search.links | 17 | 1,128; 3,003; 3,038; 3,038 | 21 |
| search.commit | 15 | 64; 299; 300; 300 | 1.7 |
| erasure.pass | 2 | 24,850; 24,850; 24,850; 24,850 | 49 |
| serve.discovery.read_unstored_links | 4884 | 18; 495; 3,800; 7,563 | 1,205 |
| serve.erasure.settle_markers | 8120 | 12; 27; 54; 92 | 122 |
| markers in a search (a count) | 20 | 88,570; 99,577; 99,669; 99,669 | 1,302 |
| raft.queue of the control group | 4440 | 0.0; 0.2; 2.2; 5.7 | 0.6 |
| raft.write of the control group | 13186 | 1.6; 6.6; 18; 58 | 40 |

### Rounds, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| plan: regroup.describe | 2 | 175 | 18 | 24 | 103 | 171; 171 | 5; 3; 13; 8; 0; 71 | stolen 100% | 1; 3; 17; 66; 1; 11 | 3.7× | 2; storage 380 ×1, storage 425 ×1 |
| plan: partition.flush | 2 | 222 | 2,164 | 3,425 | 11,878 | 15,036; 15,036 | 21; 7; 31; 9; 1; 32 | new leader 100% | 24; 10; 38; 19; 0; 9 | 7.3× | 2; collector 59 ×1, collector 110 ×1 |
| plan: regroup.lookahead | 2 | 172 | 29 | 47 | 1,771 | 1,942; 1,942 | 17; 5; 15; 10; 0; 52 | stolen 50%, waiting 50% | 19; 7; 20; 26; 1; 28 | 99.0× | 2; storage 472 ×1, storage 469 ×1 |
| scan: regroup.prepare | 2 | 175 | 70 | 151 | 277 | 376; 376 | 15; 6; 13; 10; 0; 56 | waiting 100% | 15; 5; 17; 11; 0; 53 | 4.5× | 2; storage 453 ×1, storage 457 ×1 |
| scan: regroup.scan | 2 | 172 | 199 | 348 | 1,199 | 1,525; 1,525 | 36; 6; 14; 8; 0; 36 | stolen 100% | 25; 5; 15; 54; 0; 1 | 23.0× | 2; storage 359 ×1, storage 425 ×1 |
| join: regroup.join | 2 | 82 | 12,166 | 12,970 | 13,818 | 18,351; 18,351 | 40; 10; 22; 14; 0; 13 | stolen 100% | 25; 9; 29; 27; 0; 10 | 0.9× | 2; storage 450 ×1, storage 359 ×1 |
| split: regroup.split | 2 | 171 | 834 | 1,106 | 2,564 | 4,556; 4,556 | 33; 7; 18; 10; 0; 32 | stolen 50%, busy 50% | 39; 13; 23; 24; 0; 1 | 2.6× | 2; storage 313 ×1, storage 401 ×1 |
| collect: regroup.collect | 2 | 88 | 1,074 | 1,352 | 1,582 | 2,360; 2,360 | 27; 9; 29; 20; 0; 14 | stolen 100% | 23; 10; 39; 27; 0; 0 | 1.7× | 2; storage 347 ×1, storage 459 ×1 |
| build: regroup.build | 2 | 88 | 111 | 112 | 112 | 177; 177 | 35; 6; 19; 11; 0; 28 | busy 100% | 40; 16; 21; 13; 0; 11 | 1.5× | 2; storage 347 ×1, storage 350 ×1 |
| build: regroup.copy | 1 | 2 | 178 | 178 | 178 | 178; 178 | 6; 2; 19; 17; 0; 56 | waiting 100% | 8; 0; 12; 0; 0; 79 | 1.6× | 1; storage 462 ×1 |

### Rounds, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| wait for the flush | 2 | 15,036; 15,036; 15,036; 15,036 | 24 |

### Each round, s

| Round | Start | Million rows | plan | scan | join | split | wait | collect | build | All |
|---|---|---|---|---|---|---|---|---|---|---|
| 19 | 39 | 0.0 | 17 | 1.3 | 18 | 0.6 | 0.0 | 0.8 | 0.2 | 38 |
| 20 | 77 | 81 | 11 | 1.7 | 9.5 | 4.6 | 0.0 | 2.7 | 0.0 | 29 |

### Reads, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| query.count | 3 | 154 | 176 | 202 | 205 | 187; 753 | 12; 4; 14; 9; 0; 60 | waiting 67%, busy 33% | 14; 3; 8; 2; 1; 72 | 1.8× | 3; storage 455 ×1, storage 307 ×1, storage 358 ×1 |
| query.lookup | 37 | 127 | 31 | 609 | 1,307 | 1,308; 7,727 | 16; 5; 14; 9; 0; 56 | waiting 57%, new leader 19%, called late 14%, stolen 8%, busy 3% | 12; 5; 18; 11; 0; 54 | 33.7× | 23; storage 449 ×5, storage 426 ×4, storage 384 ×4 |
| query.search | 9 | 136 | 167 | 196 | 198 | 168; 11,104 | 17; 6; 14; 10; 1; 53 | waiting 78%, stolen 11%, new leader 11% | 16; 11; 26; 17; 0; 31 | 0.9× | 9; storage 362 ×1, storage 313 ×1, storage 453 ×1 |

### Reads, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| read.head | 264 | 29; 140; 778; 1,110 | 20 |
| query.count | 42 | 7,667; 9,986; 11,459; 11,459 | 277 |
| query.lookup | 180 | 2,819; 7,438; 9,974; 9,997 | 606 |
| query.search | 46 | 2,952; 10,594; 20,677; 20,677 | 223 |
| serve.query.scan | 79856 | 1.1; 393; 9,521; 11,574 | 25,046 |
| scan.ledger | 32253 | 0.0; 190; 1,240; 3,780 | 2,835 |
| scan.provisional | 12874 | 181; 5,739; 10,011; 10,148 | 19,192 |
| query.count, failed | 23 | 9,931; 9,988; 11,459; 11,459 | 195 |
| query.lookup, failed | 7 | 7,419; 9,997; 9,997; 9,997 | 45 |
| query.search, failed | 27 | 7,456; 11,104; 20,677; 20,677 | 173 |

### Erasures, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| subject: export | 18 | 15 | 1,256 | 2,373 | 2,991 | 2,997; 3,754 | 8; 4; 21; 8; 0; 59 | waiting 78%, stolen 22% | 7; 3; 19; 12; 0; 58 | 2.2× | 9; query 15 ×3, query 8 ×3, query 7 ×2 |
| subject: index | 18 | 175 | 95,120 | 108,705 | 120,550 | 120,660; 137,089 | 28; 8; 17; 10; 0; 37 | waiting 44%, stolen 33%, busy 22% | 31; 10; 20; 16; 0; 23 | 1.6× | 4; storage 355 ×7, storage 347 ×4, storage 425 ×4 |
| subject: log_replica | 18 | 283 | 5,741 | 8,159 | 15,349 | 15,910; 24,057 | 19; 6; 30; 13; 1; 31 | new leader 61%, stolen 22%, waiting 17% | 17; 7; 36; 20; 0; 21 | 2.7× | 11; collector 36 ×3, collector 116 ×3, collector 209 ×3 |
| subject: reader | 18 | 476 | 1,194 | 1,987 | 10,267 | 10,339; 11,706 | 16; 5; 23; 12; 1; 44 | waiting 89%, stolen 11% | 8; 4; 20; 7; 0; 62 | 5.3× | 8; query 6 ×4, query 17 ×3, query 3 ×2 |
| subject: spill | 18 | 283 | 5,774 | 8,243 | 15,349 | 15,910; 24,057 | 19; 6; 30; 13; 1; 31 | new leader 61%, stolen 22%, waiting 17% | 17; 7; 36; 20; 0; 21 | 2.7× | 11; collector 36 ×3, collector 116 ×3, collector 209 ×3 |
| subject: storage_replica | 18 | 175 | 95,120 | 108,705 | 120,550 | 120,660; 137,089 | 28; 8; 17; 10; 0; 37 | waiting 44%, stolen 33%, busy 22% | 31; 10; 20; 16; 0; 23 | 1.6× | 4; storage 355 ×7, storage 347 ×4, storage 425 ×4 |
| links: export | 18 | 15 | 1,454 | 2,294 | 2,633 | 2,633; 3,384 | 8; 4; 21; 11; 0; 56 | waiting 72%, stolen 28% | 9; 4; 22; 16; 1; 49 | 1.7× | 3; query 6 ×10, query 16 ×5, query 7 ×3 |
| links: index | 18 | 175 | 94,172 | 95,063 | 96,833 | 96,833; 121,585 | 33; 9; 18; 11; 0; 29 | stolen 83%, busy 17% | 38; 11; 22; 17; 0; 12 | 1.3× | 3; storage 382 ×10, storage 359 ×5, storage 347 ×3 |
| links: log_replica | 18 | 283 | 7,708 | 10,744 | 15,289 | 15,289; 15,289 | 16; 6; 28; 13; 1; 36 | new leader 83%, stolen 17% | 23; 7; 33; 22; 1; 14 | 2.6× | 3; collector 54 ×10, collector 167 ×5, collector 116 ×3 |
| links: reader | 18 | 476 | 2,041 | 3,388 | 15,036 | 15,036; 15,036 | 19; 6; 22; 12; 1; 40 | waiting 83%, new leader 17% | 5; 2; 23; 15; 0; 55 | 1.5× | 3; collector 45 ×10, query 14 ×5, collector 200 ×3 |
| links: spill | 18 | 283 | 7,708 | 11,247 | 15,289 | 15,289; 15,289 | 16; 6; 28; 13; 1; 36 | new leader 56%, waiting 28%, stolen 17% | 20; 6; 31; 17; 0; 25 | 2.6× | 3; collector 54 ×10, collector 203 ×5, collector 116 ×3 |
| links: storage_replica | 18 | 175 | 94,172 | 95,063 | 96,833 | 96,833; 121,585 | 33; 9; 18; 11; 0; 29 | stolen 83%, busy 17% | 38; 11; 22; 17; 0; 12 | 1.3× | 3; storage 382 ×10, storage 359 ×5, storage 347 ×3 |

### Erasures, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| filing to completion | 18 | 145,523; 153,742; 153,817; 153,817 | 2,595 |
| its pass | 18 | 24,850; 33,023; 33,023; 33,023 | 487 |
| filing to the start of its pass | 18 | 19,765; 66,906; 72,123; 72,123 | 487 |
| its pass to the last acknowledgement of its links | 18 | 96,833; 121,585; 121,585; 121,585 | 1,514 |
| from there to completion | 18 | 417; 20,345; 20,345; 20,345 | 108 |

## c2: the same, with the faults

500 machines; 0 spans dropped; clock offsets in ms (lowest; median; highest): -166; 14; 86

### Machines

| Role | Count | %: computing; system calls; outside the process; stolen; disk wait; idle | Cores used | Busy or stolen %: median; 90%; highest | Stolen %: the same | Pauses a minute of 20; 50; 200 ms | TCP retransmissions/s | % of the time in a store operation |
|---|---|---|---|---|---|---|---|---|
| controller | 3 | 3; 2; 5; 12; 1; 77 | 2.4 | 20; 32; 32 | 9.8; 25; 25 | 3.5; 0.7; 0.0 | 4.7 | 0.0 |
| query | 15 | 7; 4; 22; 15; 0; 52 | 4.9 | 46; 70; 76 | 14; 43; 51 | 4.3; 0.2; 0.0 | 1.9 | 0.0 |
| collector | 283 | 18; 6; 29; 13; 1; 33 | 149 | 66; 78; 97 | 9.7; 27; 61 | 10.7; 0.7; 0.0 | 4.5 | 45 |
| storage | 175 | 32; 9; 18; 11; 0; 30 | 105 | 70; 83; 99 | 9.1; 18; 41 | 6.9; 0.4; 0.0 | 3.4 | 88 |
| prober | 1 | 0; 0; 5; 2; 0; 93 | 0.2 | 6.6; 6.6; 6.6 | 1.8; 1.8; 1.8 | 0.0; 0.0; 0.0 | 0.5 | 0.0 |
| generator | 23 | 26; 5; 11; 13; 0; 44 | 39 | 53; 71; 85 | 9.9; 30; 48 | 3.5; 0.3; 0.0 | 49 | 0.0 |
| collector, leader | 255 | 18; 6; 29; 12; 1; 33 | 137 | 66; 77; 91 | 9.4; 24; 52 | 9.4; 0.5; 0.0 | 4.7 | 50 |
| delegate for markers | 68 | 16; 6; 28; 16; 1; 34 | 34 | 68; 79; 89 | 11; 42; 54 | 14.2; 1.4; 0.0 | 4.5 | 35 |
| controller leader | 2 | 4; 2; 6; 5; 1; 83 | 1.8 | 20; 20; 20 | 9.8; 9.8; 9.8 | 0.0; 0.0; 0.0 | 4.9 | 0.0 |

### An acknowledgement, ms, 139,289 batches

| Phase | % of the batches | Median; p99 | Mean of all | Mean of the slowest 1% | % of that in a pause; beside a store operation | Longest phase in % of them | p99 by machine: median; 90%; highest |
|---|---|---|---|---|---|---|---|
| sender: behind its schedule | 100 | 2,397; 12,654 | 3,664 | 2,980 | 1; 0 | 0 | 10,294; 12,875; 13,594 |
| sender to receiver, with gzip | 97 | 3.8; 196 | 16 | 0.0 | 0; 0 | 0 | 111; 293; 3,767 |
| receiver: body and admission | 97 | 0.0; 1.1 | 0.6 | 0.0 | 0; 0 | 0 | 0.7; 2.4; 782 |
| receiver: wait for credit or a leader | 97 | 0.0; 3,500 | 125 | 0.0 | 0; 0 | 0 | 3,474; 4,165; 4,754 |
| to the leader | 97 | 2.9; 107 | 10 | 0.0 | 0; 0 | 0 | 88; 191; 707 |
| leader: admit, decode and match | 97 | 1.1; 616 | 31 | 0.0 | 0; 0 | 0 | 196; 911; 2,619 |
| commit delay | 97 | 17; 38 | 17 | 0.0 | 0; 0 | 0 | 38; 39; 57 |
| commit starts late | 97 | 0.8; 34 | 2.5 | 0.0 | 0; 0 | 0 | 31; 50; 154 |
| to the follower | 97 | 5.3; 76 | 9.5 | 0.0 | 0; 0 | 0 | 58; 145; 457 |
| follower: queue | 97 | 0.1; 18 | 1.0 | 0.0 | 0; 0 | 0 | 9.5; 45; 237 |
| follower: write and fsync | 97 | 1.8; 41 | 3.6 | 0.0 | 0; 0 | 0 | 22; 78; 533 |
| back from the follower | 97 | 2.4; 78 | 7.2 | 0.0 | 0; 0 | 0 | 58; 123; 456 |
| leader: rest of its fsync | 97 | 0.0; 15 | 0.6 | 0.0 | 0; 0 | 0 | 4.8; 72; 302 |
| leader: apply | 97 | 0.5; 49 | 3.0 | 0.0 | 0; 0 | 0 | 35; 86; 338 |
| back from the leader | 97 | 2.9; 137 | 12 | 0.0 | 0; 0 | 0 | 87; 171; 1,175 |
| late link: queue of the receiver | 62 | 1.2; 833 | 27 | 0.0 | 0; 0 | 0 | 150; 890; 2,496 |
| late link: hops | 62 | 18; 374 | 25 | 0.0 | 0; 0 | 0 | 73; 200; 1,051 |
| late link: queues of the delegates | 62 | 16; 229 | 20 | 0.0 | 0; 0 | 0 | 50; 148; 523 |
| late link: controller leader | 62 | 12; 59 | 9.0 | 0.0 | 0; 0 | 0 | 85; 85; 85 |
| back to the sender | 97 | 3.3; 77 | 7.1 | 0.0 | 0; 0 | 0 | 31; 110; 205 |
| not split | 0.0 | 41; 115 | 0.0 | 0.0 | 0; 0 | 0 | 41; 115; 115 |
| failed attempts and their delays | 2.8 | 17,130; 85,388 | 675 | 43,169 | 1; 0 | 100 | 86,920; 93,492; 97,230 |
| late link, not split | 0.2 | 19; 40 | 0.0 | 0.0 | 0; 0 | 0 | 29; 40; 40 |
| **all** | 100 | 2,956; 28,057 | 4,666 | 46,149 | 1; 0 | 100 |  |

### The same batches with phases subtracted, ms

| Without | Median; p90; p99; p99.9 |
|---|---|
| nothing | 2,956; 10,053; 28,057; 68,886 |
| the sender | 98; 931; 23,942; 67,765 |
| late links | 2,878; 9,895; 28,057; 68,886 |
| the forwarding hop | 2,926; 10,020; 28,057; 68,886 |
| the commit delay | 2,938; 10,036; 28,057; 68,886 |
| replication | 2,932; 10,024; 28,057; 68,886 |
| fsyncs | 2,951; 10,047; 28,057; 68,886 |
| waits for credit and failed attempts | 2,594; 9,237; 12,817; 13,776 |
| late links, the forwarding hop | 2,849; 9,864; 28,057; 68,886 |
| the sender, late links, the forwarding hop | 39; 578; 23,942; 67,765 |
| pauses | 2,881; 9,868; 27,887; 68,288 |

### Acknowledgements without a failed attempt by stolen time, ms

| Highest stolen % on the path, in the previous second | % of the batches | % of those of 28,077 ms or more | Median; p90; p99 |
|---|---|---|---|
| 00 to 20 | 15 | 0.0 | 2,624; 9,167; 12,738 |
| 00 to 20, late link | 13 | 0.0 | 1,600; 9,207; 12,742 |
| 20 to 40 | 14 | 0.0 | 2,386; 8,952; 12,794 |
| 20 to 40, late link | 30 | 0.0 | 2,697; 9,385; 13,032 |
| 40 or more | 6.9 | 0.0 | 3,406; 9,634; 13,124 |
| 40 or more, late link | 21 | 0.0 | 3,453; 9,584; 13,119 |

### Acknowledgements by takeovers, ms

| The partition changed its leader within 10 s | % of the batches | % of those of 28,077 ms or more | Median; p90; p99 |
|---|---|---|---|
| no | 72 | 14 | 2,476; 9,055; 13,100 |
| yes | 28 | 86 | 4,632; 12,538; 49,605 |

### The forwarding hop, both ways, ms

| Seconds since the last message of that pair | % of the batches | % of those of 50 ms or more | Median; p90; p99 |
|---|---|---|---|
| 00 to 10 | 99 | 100 | 6.1; 61; 205 |
| 10 to 30 | 0.5 | 0.2 | 5.3; 35; 171 |
| 30 to 60 | 0.0 | 0.0 | 14; 104; 232 |
| 60 or more | 0.0 | 0.0 | 53; 182; 248 |

### The slowest 1%, by machine

| Machine | % of them | Most often | % in those phases: computing; system calls; outside the process; stolen; disk wait; idle |
|---|---|---|---|
| collector 196 | 9.1 | failed attempts and their delays | 13; 5; 26; 11; 1; 44 |
| collector 254 | 7.9 | failed attempts and their delays | 16; 6; 31; 12; 1; 35 |
| collector 22 | 7.3 | failed attempts and their delays | 12; 5; 31; 11; 1; 41 |
| collector 124 | 6.6 | failed attempts and their delays | 14; 5; 29; 7; 1; 44 |
| collector 176 | 6.5 | failed attempts and their delays | 19; 7; 35; 13; 1; 25 |
| collector 171 | 6.5 | failed attempts and their delays | 12; 5; 29; 18; 1; 36 |
| collector 152 | 6.4 | failed attempts and their delays | 13; 5; 24; 8; 1; 50 |
| collector 98 | 5.8 | failed attempts and their delays | 18; 7; 29; 14; 1; 32 |
| collector 106 | 4.6 | failed attempts and their delays | 9; 4; 21; 39; 1; 27 |
| collector 116 | 4.2 | failed attempts and their delays | 11; 4; 24; 6; 0; 55 |
| all 37 | 100 |  | 13; 5; 28; 15; 1; 38 |

The sampled batches show 383 takeovers in 175 of 243 partitions, and at most 7 in one.

### Searches for links, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| search: leaders | 25 | 202 | 146 | 560 | 7,667 | 8,165; 12,363 | 21; 7; 31; 11; 1; 28 | new leader 72%, stolen 12%, busy 8%, called late 4%, waiting 4% | 23; 9; 38; 22; 0; 8 | 64.4× | 16; collector 126 ×4, collector 177 ×3, collector 261 ×2 |
| search: links | 20 | 170 | 950 | 1,973 | 5,612 | 5,616; 14,009 | 38; 11; 18; 11; 0; 21 | busy 65%, stolen 30%, waiting 5% | 33; 15; 18; 31; 0; 4 | 5.6× | 9; storage 440 ×4, storage 459 ×3, storage 411 ×3 |
| discovery: leaders | 5 | 199 | 1,926 | 3,505 | 10,388 | 10,388; 19,452 | 22; 7; 31; 11; 1; 28 | new leader 60%, busy 40% | 19; 8; 42; 23; 0; 8 | 7.5× | 3; collector 212 ×2, collector 22 ×2, collector 176 ×1 |
| discovery: links | 7 | 174 | 68 | 234 | 1,887 | 1,887; 7,864 | 37; 12; 22; 13; 0; 17 | busy 43%, stolen 43%, waiting 14% | 26; 13; 20; 37; 0; 3 | 24.4× | 6; storage 440 ×2, storage 331 ×1, storage 401 ×1 |

### Searches for links, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| search.total | 24 | 13,561; 18,204; 18,331; 18,331 | 323 |
| search.leaders | 25 | 8,165; 12,058; 12,363; 12,363 | 207 |
| search.links | 20 | 5,616; 13,714; 14,009; 14,009 | 124 |
| search.commit | 18 | 119; 231; 238; 238 | 2.2 |
| derived.total | 2 | 10,188; 10,188; 10,188; 10,188 | 20 |
| erasure.pass | 1 | 33,023; 33,023; 33,023; 33,023 | 33 |
| serve.discovery.read_unstored_links | 7476 | 14; 265; 3,470; 7,950 | 1,350 |
| serve.erasure.settle_markers | 12425 | 12; 26; 62; 4,001 | 206 |
| markers in a search (a count) | 24 | 99,088; 99,754; 99,789; 99,789 | 2,003 |
| raft.queue of the control group | 6494 | 0.0; 0.1; 1.8; 3.6 | 0.6 |
| raft.write of the control group | 18072 | 1.4; 8.7; 28; 128 | 66 |

### Rounds, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| plan: regroup.describe | 3 | 175 | 26 | 110 | 626 | 626; 1,000 | 50; 9; 16; 9; 0; 17 | stolen 67%, busy 33% | 11; 4; 12; 73; 0; 0 | 3.6× | 3; storage 310 ×1, storage 440 ×1, storage 338 ×1 |
| plan: partition.flush | 3 | 198 | 2,429 | 3,626 | 5,786 | 5,786; 6,183 | 21; 7; 30; 10; 1; 31 | new leader 67%, stolen 33% | 27; 8; 40; 24; 0; 1 | 2.9× | 3; collector 194 ×1, collector 27 ×1, collector 176 ×1 |
| plan: regroup.lookahead | 3 | 166 | 36 | 111 | 297 | 297; 1,757 | 52; 14; 18; 11; 0; 5 | busy 67%, stolen 33% | 58; 10; 17; 15; 0; 0 | 3.6× | 3; storage 425 ×1, storage 379 ×1, storage 339 ×1 |
| scan: regroup.prepare | 3 | 174 | 83 | 171 | 532 | 532; 724 | 48; 14; 18; 11; 0; 8 | busy 100% | 49; 16; 20; 15; 0; 0 | 6.0× | 3; storage 469 ×1, storage 324 ×1, storage 461 ×1 |
| scan: regroup.scan | 3 | 171 | 836 | 1,777 | 3,718 | 3,718; 8,645 | 42; 11; 18; 11; 0; 18 | busy 100% | 42; 18; 26; 15; 0; 0 | 6.8× | 3; storage 443 ×1, storage 353 ×1, storage 459 ×1 |
| join: regroup.join | 2 | 163 | 2,790 | 3,470 | 6,344 | 6,702; 6,702 | 26; 8; 22; 12; 0; 32 | stolen 50%, busy 50% | 27; 11; 20; 33; 0; 9 | 3.5× | 2; storage 338 ×1, storage 400 ×1 |
| split: regroup.split | 2 | 146 | 1,789 | 4,136 | 8,555 | 15,058; 15,058 | 39; 11; 17; 11; 0; 21 | busy 100% | 48; 15; 22; 16; 0; 0 | 3.7× | 2; storage 459 ×1, storage 341 ×1 |
| collect: regroup.collect | 2 | 174 | 1,347 | 1,933 | 2,429 | 2,783; 2,783 | 39; 12; 24; 16; 0; 10 | stolen 100% | 14; 5; 20; 61; 0; 0 | 0.7× | 2; storage 338 ×1, storage 359 ×1 |
| build: regroup.build | 1 | 175 | 2,356 | 3,771 | 6,905 | 6,905; 6,905 | 42; 10; 20; 11; 0; 18 | busy 100% | 47; 14; 24; 15; 0; 0 | 2.9× | 1; storage 382 ×1 |
| build: regroup.copy | 1 | 173 | 2,433 | 4,208 | 9,219 | 9,219; 9,219 | 40; 9; 19; 11; 0; 21 | busy 100% | 47; 14; 24; 15; 0; 0 | 4.0× | 1; storage 382 ×1 |

### Rounds, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| wait for the flush | 3 | 99; 5,786; 5,786; 5,786 | 5.9 |

### Each round, s

| Round | Start | Million rows | plan | scan | join | split | wait | collect | build | All |
|---|---|---|---|---|---|---|---|---|---|---|
| 21 | 106 | 80 | 0.5 | 4.3 | 6.9 | 2.1 | 0.0 | 2.8 |  | not ended |
| 22 | 123 | 81 | 1.3 | 3.9 |  |  |  |  |  | not ended |
| 23 | 132 | 82 | 8.2 | 9.1 | 6.5 | 15 | 0.0 | 2.1 | 9.3 | 50 |

### Reads, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| query.count | 42 | 128 | 155 | 194 | 209 | 141; 9,906 | 36; 11; 21; 13; 0; 20 | busy 50%, waiting 36%, stolen 14% | 46; 13; 21; 12; 0; 8 | 1.3× | 39; storage 331 ×2, storage 387 ×2, storage 473 ×2 |
| query.lookup | 107 | 145 | 55 | 263 | 502 | 518; 2,772 | 33; 10; 22; 13; 0; 22 | busy 41%, stolen 30%, waiting 11%, called late 11%, new leader 7% | 30; 10; 24; 23; 0; 13 | 7.5× | 63; storage 440 ×10, storage 390 ×7, storage 459 ×6 |
| query.search | 76 | 151 | 89 | 121 | 134 | 81; 10,305 | 39; 12; 19; 11; 0; 18 | waiting 54%, busy 34%, stolen 8%, called late 3%, new leader 1% | 40; 13; 18; 8; 0; 21 | 1.7× | 53; storage 350 ×4, storage 415 ×3, storage 301 ×3 |

### Reads, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| read.head | 624 | 20; 174; 1,896; 2,754 | 62 |
| query.count | 106 | 595; 9,840; 13,667; 13,879 | 334 |
| query.lookup | 305 | 1,109; 5,955; 9,366; 9,761 | 636 |
| query.search | 158 | 118; 10,102; 13,192; 14,376 | 350 |
| serve.query.scan | 204674 | 13; 849; 9,701; 14,021 | 94,473 |
| scan.ledger | 105957 | 0.0; 292; 2,001; 5,710 | 13,315 |
| scan.provisional | 36531 | 184; 3,450; 9,774; 10,240 | 49,949 |
| query.count, failed | 80 | 257; 9,982; 13,879; 13,879 | 251 |
| query.lookup, failed | 32 | 308; 9,282; 9,761; 9,761 | 83 |
| query.search, failed | 148 | 112; 10,146; 13,192; 14,376 | 314 |

### Erasures, ms

| Phase | Count | Machines | Half | 90% | Last | Whole phase: median; p99 | % up to the 90%: computing; system calls; outside the process; stolen; disk wait; idle | Why the last was last | Its % | Its CPU time | Distinct last machines; most often |
|---|---|---|---|---|---|---|---|---|---|---|---|
| subject: export | 25 | 15 | 1,266 | 2,089 | 2,559 | 2,559; 3,719 | 8; 4; 22; 15; 0; 50 | waiting 76%, stolen 24% | 7; 4; 22; 16; 0; 52 | 2.1× | 12; query 14 ×3, query 6 ×3, query 12 ×3 |
| subject: index | 25 | 175 | 66,434 | 67,114 | 68,800 | 68,800; 101,865 | 35; 10; 18; 10; 0; 27 | stolen 100% | 42; 12; 22; 13; 0; 12 | 1.2× | 2; storage 382 ×21, storage 393 ×4 |
| subject: log_replica | 25 | 283 | 5,748 | 8,176 | 13,837 | 13,837; 21,187 | 17; 6; 29; 13; 1; 34 | new leader 48%, waiting 40%, stolen 12% | 15; 5; 32; 17; 1; 30 | 2.2× | 13; collector 22 ×4, collector 171 ×4, collector 45 ×3 |
| subject: reader | 25 | 476 | 1,251 | 2,047 | 6,189 | 6,189; 19,250 | 21; 7; 24; 12; 1; 35 | waiting 76%, stolen 24% | 3; 2; 12; 11; 1; 71 | 2.3× | 9; storage 390 ×6, collector 45 ×5, controller 2 ×4 |
| subject: spill | 25 | 283 | 5,833 | 8,473 | 14,599 | 14,599; 21,187 | 17; 6; 29; 13; 1; 34 | waiting 52%, new leader 36%, stolen 12% | 15; 5; 31; 16; 1; 32 | 2.3× | 14; collector 171 ×4, collector 45 ×3, collector 53 ×3 |
| subject: storage_replica | 25 | 175 | 66,434 | 67,114 | 68,800 | 68,800; 101,865 | 35; 10; 18; 10; 0; 27 | stolen 100% | 42; 12; 22; 13; 0; 12 | 1.2× | 2; storage 382 ×21, storage 393 ×4 |
| links: export | 25 | 15 | 1,804 | 3,025 | 3,384 | 3,384; 3,384 | 5; 3; 15; 15; 0; 61 | stolen 72%, waiting 28% | 4; 2; 14; 29; 0; 51 | 1.2× | 2; query 16 ×18, query 14 ×7 |
| links: index | 25 | 175 | 19,547 | 20,304 | 36,164 | 36,164; 36,164 | 34; 8; 16; 10; 0; 33 | stolen 100% | 29; 9; 19; 43; 0; 1 | 1.4× | 1; storage 359 ×25 |
| links: log_replica | 25 | 283 | 3,216 | 5,256 | 11,227 | 11,227; 11,446 | 6; 3; 16; 13; 1; 62 | new leader 100% | 20; 6; 27; 23; 1; 23 | 7.8× | 2; collector 167 ×18, collector 209 ×7 |
| links: reader | 25 | 476 | 1,719 | 2,813 | 11,816 | 11,816; 14,563 | 17; 6; 16; 12; 1; 49 | waiting 100% | 4; 2; 14; 1; 0; 78 | 2.5× | 2; query 14 ×18, query 9 ×7 |
| links: spill | 25 | 283 | 3,216 | 5,425 | 12,047 | 12,047; 12,047 | 6; 3; 16; 13; 1; 62 | waiting 72%, new leader 28% | 10; 4; 20; 9; 1; 55 | 3.1× | 2; collector 203 ×18, collector 209 ×7 |
| links: storage_replica | 25 | 175 | 19,547 | 20,304 | 36,164 | 36,164; 36,164 | 34; 8; 16; 10; 0; 33 | stolen 100% | 29; 9; 19; 43; 0; 1 | 1.4× | 1; storage 359 ×25 |

### Erasures, other durations, ms

| What | Count | Median; p90; p99; longest | Sum, s |
|---|---|---|---|
| filing to completion | 25 | 90,746; 119,085; 123,811; 123,811 | 2,251 |
| its pass | 25 | 33,023; 33,023; 33,023; 33,023 | 662 |
| filing to the start of its pass | 25 | 28,573; 47,879; 52,605; 52,605 | 723 |
| its pass to the last acknowledgement of its links | 25 | 36,164; 36,164; 36,164; 36,164 | 829 |
| from there to completion | 25 | 2,018; 2,018; 2,018; 2,018 | 37 |

## d: 3.1M with erased senders again

500 machines; 0 spans dropped; clock offsets in ms (lowest; median; highest): -166; 14; 92

### Machines

| Role | Count | %: computing; system calls; outside the process; stolen; disk wait; idle | Cores used | Busy or stolen %: median; 90%; highest | Stolen %: the same | Pauses a minute of 20; 50; 200 ms | TCP retransmissions/s | % of the time in a store operation |
|---|---|---|---|---|---|---|---|---|
| controller | 3 | 2; 1; 5; 5; 1; 86 | 2.0 | 12; 21; 21 | 6.1; 6.9; 6.9 | 0.0; 0.0; 0.0 | 0.7 | 0.0 |
| query | 15 | 6; 3; 18; 14; 0; 59 | 4.0 | 34; 63; 63 | 9.1; 38; 39 | 2.1; 0.0; 0.0 | 0.9 | 0.0 |
| collector | 283 | 9; 3; 20; 10; 1; 57 | 90 | 40; 57; 87 | 5.2; 28; 66 | 4.6; 0.7; 0.0 | 0.9 | 30 |
| storage | 175 | 25; 7; 19; 12; 0; 36 | 90 | 62; 77; 93 | 9.4; 23; 43 | 9.7; 0.4; 0.0 | 5.4 | 77 |
| prober | 1 | 0; 0; 7; 3; 0; 90 | 0.3 | 9.7; 9.7; 9.7 | 2.7; 2.7; 2.7 | 0.0; 0.0; 0.0 | 1.2 | 0.0 |
| generator | 23 | 10; 3; 6; 16; 0; 65 | 18 | 34; 56; 68 | 14; 37; 48 | 1.4; 0.0; 0.0 | 6.7 | 0.0 |
| collector, leader | 259 | 9; 3; 20; 9; 1; 57 | 84 | 39; 56; 87 | 4.6; 23; 66 | 3.3; 0.4; 0.0 | 0.9 | 33 |
| delegate for markers | 32 | 8; 3; 21; 16; 1; 52 | 10 | 49; 66; 87 | 8.3; 39; 66 | 11.0; 2.0; 0.0 | 1.1 | 14 |
| controller leader | 1 | 5; 2; 8; 6; 1; 78 | 1.2 | 21; 21; 21 | 6.1; 6.1; 6.1 | 0.0; 0.0; 0.0 | 1.9 | 0.0 |

### An acknowledgement, ms, 102,240 batches

| Phase | % of the batches | Median; p99 | Mean of all | Mean of the slowest 1% | % of that in a pause; beside a store operation | Longest phase in % of them | p99 by machine: median; 90%; highest |
|---|---|---|---|---|---|---|---|
| sender: behind its schedule | 100 | 0.8; 9.0 | 1.2 | 2.6 | 12; 0 | 0 | 5.1; 16; 32 |
| sender to receiver, with gzip | 100 | 2.4; 35 | 4.4 | 38 | 38; 18 | 9 | 21; 98; 626 |
| receiver: body and admission | 100 | 0.0; 0.4 | 0.1 | 0.3 | 6; 12 | 0 | 0.4; 1.3; 37 |
| receiver: wait for credit or a leader | 100 | 0.0; 18 | 0.8 | 21 | 5; 29 | 6 | 16; 51; 429 |
| to the leader | 100 | 1.6; 37 | 3.5 | 34 | 25; 55 | 9 | 27; 84; 616 |
| leader: admit, decode and match | 100 | 0.8; 11 | 1.5 | 12 | 14; 32 | 3 | 5.0; 44; 368 |
| commit delay | 100 | 8.9; 38 | 12 | 15 | 1; 42 | 0 | 38; 39; 39 |
| commit starts late | 100 | 0.2; 5.0 | 0.6 | 3.5 | 36; 44 | 1 | 2.9; 17; 251 |
| to the follower | 100 | 2.4; 18 | 3.3 | 7.2 | 10; 54 | 0 | 15; 40; 147 |
| follower: queue | 100 | 0.1; 2.2 | 0.2 | 0.9 | 33; 10 | 0 | 1.5; 8.5; 63 |
| follower: write and fsync | 100 | 1.2; 13 | 1.9 | 2.7 | 6; 27 | 0 | 8.1; 29; 170 |
| back from the follower | 100 | 1.2; 12 | 1.8 | 6.9 | 16; 59 | 1 | 7.0; 32; 292 |
| leader: rest of its fsync | 100 | 0.0; 1.5 | 0.1 | 1.3 | 20; 28 | 0 | 0.2; 9.9; 107 |
| leader: apply | 100 | 0.2; 3.6 | 0.4 | 3.1 | 13; 43 | 0 | 2.4; 12; 128 |
| back from the leader | 100 | 1.4; 20 | 2.4 | 21 | 30; 51 | 4 | 9.5; 54; 378 |
| late link: queue of the receiver | 64 | 0.1; 58 | 1.9 | 80 | 2; 40 | 20 | 13; 69; 350 |
| late link: hops | 64 | 10; 130 | 11 | 137 | 33; 25 | 36 | 13; 69; 386 |
| late link: queues of the delegates | 64 | 14; 70 | 10 | 62 | 22; 5 | 8 | 22; 50; 161 |
| late link: controller leader | 64 | 10; 23 | 7.0 | 12 | 0; 0 | 0 | 23; 23; 23 |
| back to the sender | 100 | 2.0; 22 | 3.3 | 6.4 | 9; 29 | 0 | 12; 40; 50 |
| **all** | 100 | 58; 306 | 68 | 467 | 21; 29 | 100 |  |

### The same batches with phases subtracted, ms

| Without | Median; p90; p99; p99.9 |
|---|---|
| nothing | 58; 109; 306; 684 |
| the sender | 50; 96; 277; 633 |
| late links | 32; 62; 161; 435 |
| the forwarding hop | 54; 100; 271; 647 |
| the commit delay | 48; 91; 290; 669 |
| replication | 51; 99; 290; 668 |
| fsyncs | 56; 106; 301; 680 |
| waits for credit and failed attempts | 58; 107; 296; 669 |
| late links, the forwarding hop | 27; 54; 122; 325 |
| the sender, late links, the forwarding hop | 19; 44; 87; 241 |
| pauses | 58; 105; 257; 530 |

### Acknowledgements without a failed attempt by stolen time, ms

| Highest stolen % on the path, in the previous second | % of the batches | % of those of 306 ms or more | Median; p90; p99 |
|---|---|---|---|
| 00 to 20 | 18 | 0.1 | 24; 50; 73 |
| 00 to 20, late link | 22 | 2.5 | 60; 88; 140 |
| 20 to 40 | 11 | 1.1 | 34; 61; 120 |
| 20 to 40, late link | 21 | 5.6 | 72; 107; 202 |
| 40 or more | 7.5 | 7.5 | 46; 97; 307 |
| 40 or more, late link | 22 | 83 | 88; 184; 532 |

### Acknowledgements by takeovers, ms

| The partition changed its leader within 10 s | % of the batches | % of those of 306 ms or more | Median; p90; p99 |
|---|---|---|---|
| no | 93 | 79 | 57; 106; 283 |
| yes | 6.8 | 21 | 69; 161; 485 |

### The forwarding hop, both ways, ms

| Seconds since the last message of that pair | % of the batches | % of those of 50 ms or more | Median; p90; p99 |
|---|---|---|---|
| 00 to 10 | 90 | 68 | 3.0; 8.7; 44 |
| 10 to 30 | 8.5 | 9.9 | 3.2; 12; 58 |
| 30 to 60 | 0.4 | 0.8 | 6.1; 32; 175 |
| 60 or more | 1.0 | 21 | 30; 74; 338 |

### The slowest 1%, by machine

| Machine | % of them | Most often | % in those phases: computing; system calls; outside the process; stolen; disk wait; idle |
|---|---|---|---|
| collector 123 | 25 | late link: hops | 3; 2; 12; 77; 0; 6 |
| collector 262 | 9.5 | late link: hops | 2; 1; 12; 76; 0; 8 |
| collector 192 | 4.4 | to the leader | 7; 3; 14; 75; 0; 2 |
| collector 200 | 3.2 | late link: hops | 7; 1; 18; 70; 1; 3 |
| collector 297 | 3.0 | late link: hops | 6; 2; 15; 75; 1; 1 |
| collector 30 | 2.5 | sender to receiver, with gzip | 2; 1; 10; 81; 0; 5 |
| collector 34 | 2.1 | to the leader | 7; 3; 16; 71; 0; 4 |
| collector 44 | 2.0 | late link: queue of the receiver | 10; 3; 16; 11; 1; 59 |
| collector 230 | 2.0 | late link: queue of the receiver | 9; 3; 19; 43; 2; 24 |
| collector 205 | 2.0 | back from the leader | 5; 4; 23; 65; 0; 3 |
| all 109 | 100 |  | 7; 3; 17; 53; 1; 20 |

The sampled batches show 53 takeovers in 48 of 243 partitions, and at most 2 in one.

## e: 3.1M without erased senders

500 machines; 0 spans dropped; clock offsets in ms (lowest; median; highest): -160; 13; 71

### Machines

| Role | Count | %: computing; system calls; outside the process; stolen; disk wait; idle | Cores used | Busy or stolen %: median; 90%; highest | Stolen %: the same | Pauses a minute of 20; 50; 200 ms | TCP retransmissions/s | % of the time in a store operation |
|---|---|---|---|---|---|---|---|---|
| controller | 3 | 1; 1; 3; 6; 0; 88 | 1.3 | 5.9; 24; 24 | 4.1; 11; 11 | 0.0; 0.0; 0.0 | 0.3 | 0.0 |
| query | 15 | 2; 1; 10; 8; 0; 80 | 1.9 | 19; 26; 34 | 6.9; 13; 22 | 0.6; 0.1; 0.0 | 0.3 | 0.0 |
| collector | 283 | 7; 3; 19; 13; 2; 57 | 82 | 40; 58; 79 | 8.8; 32; 59 | 5.0; 0.6; 0.0 | 0.4 | 30 |
| storage | 175 | 7; 3; 12; 10; 1; 67 | 40 | 29; 46; 74 | 6.6; 24; 51 | 5.0; 0.4; 0.0 | 1.2 | 66 |
| prober | 1 | 0; 0; 8; 4; 0; 88 | 0.3 | 12; 12; 12 | 3.9; 3.9; 3.9 | 0.0; 0.0; 0.0 | 0.4 | 0.0 |
| generator | 23 | 9; 4; 6; 19; 0; 62 | 18 | 31; 63; 74 | 12; 41; 53 | 5.5; 0.8; 0.0 | 10 | 0.0 |
| collector, leader | 250 | 8; 3; 19; 11; 2; 58 | 75 | 39; 56; 79 | 7.9; 25; 59 | 3.7; 0.5; 0.0 | 0.5 | 33 |
| delegate for markers | 8 | 2; 1; 11; 11; 0; 75 | 1.1 | 23; 53; 53 | 6.9; 34; 34 | 1.3; 0.2; 0.0 | 0.1 | 0.0 |
| controller leader | 1 | 4; 2; 7; 11; 0; 76 | 1.0 | 24; 24; 24 | 11; 11; 11 | 0.0; 0.0; 0.0 | 0.6 | 0.0 |

### An acknowledgement, ms, 68,198 batches

| Phase | % of the batches | Median; p99 | Mean of all | Mean of the slowest 1% | % of that in a pause; beside a store operation | Longest phase in % of them | p99 by machine: median; 90%; highest |
|---|---|---|---|---|---|---|---|
| sender: behind its schedule | 100 | 0.8; 14 | 1.6 | 14 | 35; 0 | 8 | 3.9; 21; 95 |
| sender to receiver, with gzip | 100 | 3.1; 44 | 5.7 | 97 | 52; 60 | 25 | 29; 80; 2,360 |
| receiver: body and admission | 100 | 0.0; 0.4 | 0.1 | 2.1 | 10; 4 | 0 | 0.3; 1.1; 119 |
| receiver: wait for credit or a leader | 100 | 0.0; 2.3 | 0.3 | 11 | 2; 31 | 5 | 1.6; 18; 100 |
| to the leader | 100 | 1.9; 42 | 4.1 | 61 | 28; 54 | 25 | 31; 80; 1,370 |
| leader: admit, decode and match | 100 | 0.6; 9.3 | 1.2 | 24 | 16; 31 | 8 | 5.1; 30; 649 |
| commit delay | 100 | 9.2; 38 | 13 | 18 | 4; 37 | 0 | 38; 39; 40 |
| commit starts late | 100 | 0.3; 5.8 | 0.7 | 6.8 | 31; 34 | 2 | 3.3; 20; 210 |
| to the follower | 100 | 2.9; 22 | 3.8 | 13 | 16; 46 | 2 | 16; 44; 278 |
| follower: queue | 100 | 0.1; 2.1 | 0.2 | 0.5 | 15; 15 | 0 | 1.4; 7.5; 42 |
| follower: write and fsync | 100 | 1.2; 15 | 2.0 | 3.3 | 13; 18 | 1 | 8.7; 30; 117 |
| back from the follower | 100 | 1.4; 14 | 2.2 | 12 | 21; 41 | 4 | 8.2; 36; 273 |
| leader: rest of its fsync | 100 | 0.0; 2.5 | 0.1 | 1.1 | 22; 50 | 0 | 0.7; 8.4; 114 |
| leader: apply | 100 | 0.1; 3.5 | 0.3 | 3.5 | 15; 25 | 0 | 2.1; 12; 245 |
| back from the leader | 100 | 1.7; 24 | 2.9 | 26 | 29; 45 | 8 | 11; 48; 275 |
| back to the sender | 100 | 2.4; 32 | 4.0 | 25 | 33; 31 | 11 | 14; 30; 127 |
| failed attempts and their delays | 0.0 | 2,538; 2,538 | 0.1 | 7.4 | 1; 0 | 0 | 2,538; 2,538; 2,538 |
| **all** | 100 | 35; 166 | 42 | 326 | 31; 44 | 100 |  |

### The same batches with phases subtracted, ms

| Without | Median; p90; p99; p99.9 |
|---|---|
| nothing | 35; 68; 166; 503 |
| the sender | 26; 52; 118; 338 |
| late links | 35; 68; 166; 503 |
| the forwarding hop | 29; 58; 129; 358 |
| the commit delay | 20; 49; 150; 470 |
| replication | 27; 56; 145; 475 |
| fsyncs | 33; 65; 161; 501 |
| waits for credit and failed attempts | 35; 67; 162; 472 |
| late links, the forwarding hop | 29; 58; 129; 358 |
| the sender, late links, the forwarding hop | 20; 44; 82; 220 |
| pauses | 35; 65; 137; 368 |

### Acknowledgements without a failed attempt by stolen time, ms

| Highest stolen % on the path, in the previous second | % of the batches | % of those of 166 ms or more | Median; p90; p99 |
|---|---|---|---|
| 00 to 20 | 35 | 3.1 | 25; 50; 72 |
| 20 to 40 | 34 | 9.9 | 35; 61; 110 |
| 40 or more | 31 | 87 | 48; 96; 263 |

### Acknowledgements by takeovers, ms

| The partition changed its leader within 10 s | % of the batches | % of those of 166 ms or more | Median; p90; p99 |
|---|---|---|---|
| no | 90 | 70 | 35; 66; 150 |
| yes | 9.5 | 30 | 37; 86; 290 |

### The forwarding hop, both ways, ms

| Seconds since the last message of that pair | % of the batches | % of those of 50 ms or more | Median; p90; p99 |
|---|---|---|---|
| 00 to 10 | 87 | 63 | 3.4; 10; 47 |
| 10 to 30 | 8.7 | 8.5 | 3.9; 14; 58 |
| 30 to 60 | 3.7 | 7.6 | 3.8; 28; 87 |
| 60 or more | 0.9 | 21 | 32; 92; 188 |

### The slowest 1%, by machine

| Machine | % of them | Most often | % in those phases: computing; system calls; outside the process; stolen; disk wait; idle |
|---|---|---|---|
| generator 493 | 17 | back to the sender | 15; 7; 0; 70; 0; 9 |
| collector 44 | 8.4 | to the leader | 6; 1; 14; 76; 0; 3 |
| collector 118 | 8.1 | sender to receiver, with gzip | 2; 2; 12; 83; 0; 1 |
| generator 482 | 6.0 | back to the sender | 14; 7; 0; 64; 0; 15 |
| collector 29 | 4.1 | sender to receiver, with gzip | 4; 2; 13; 80; 0; 2 |
| collector 181 | 4.0 | to the leader | 4; 1; 11; 77; 0; 7 |
| collector 212 | 3.8 | leader: admit, decode and match | 11; 6; 24; 46; 0; 14 |
| collector 285 | 2.6 | to the leader | 6; 1; 18; 69; 0; 5 |
| collector 129 | 2.5 | to the leader | 6; 2; 17; 66; 1; 8 |
| collector 168 | 2.3 | to the leader | 3; 3; 13; 79; 0; 1 |
| all 72 | 100 |  | 9; 4; 8; 72; 0; 7 |

The sampled batches show 28 takeovers in 24 of 243 partitions, and at most 2 in one.

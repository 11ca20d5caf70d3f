# Stages at part load

**The targets of 1.5 times the records a CPU-second and of 10,000 phone requests are missed.**

3c714d49 and an earlier build ran at the same time on the same three cores, for 15 s, with erased senders and exact counts. Each figure is one run at a load average of 60 to 135, at a seventh to a fifth of the peak. None was repeated on a quiet machine or at a higher rate.

| Traffic, records a second | Against 0.3.0 | Against 46804bc4 |
|---|--:|--:|
| Lean, 60,000 | 1.09 | 1.05 |
| Mostly logs, 60,000 | 1.01 | 1.07 |
| Rich, 25,000 | 1.05 | 0.97 |
| Phones, 25,000 | 1.14, at 3,219 requests a CPU-second | |

Rich traffic at that rate has 20 batches a second in a partition, which rarely share a commit, so [alignment](../decisions/aligned-commits.md) does little for it. The p99 of an acknowledgement was 29 to 99 ms, but 145 ms for phones at the highest load average, where 0.3.0 had 112.

## Stages

`perf record -g` of the lean and the phone run. The rooflines are estimates for lean records.

| Stage | Lean, ns a record | Roofline | Phones, % | What bounds it |
|---|--:|--:|--:|---|
| Client network, handler | 700 | 90 | 19.2 | System calls for each request |
| Inflate, digest | 430 | 190 | 3.4 | The sender's gzip; code tables for phones |
| Parse | 400 | 140 | 1.6 | A branch for each field |
| Match, tombstones | 940 | 75 | 3.3 | Each byte of text, and a digest for each value |
| Encode a batch with a drop | 380 | 0 | 0.3 | The log must not hold a dropped record, so it cannot take the gzip body. |
| Add to the builder | 290 | 60 | 1.5 | Copies and page faults |
| Claim, forward, idempotency | 630 | 12 | 9.3 | A claim and a table entry for each request |
| Raft, log | 1,160 | 120 | 9.7 | Commits, of which the acknowledgement time allows hardly fewer |
| Peer network | 1,890 | 350 | 11.4 | A call for each batch, and TLS for each copy |
| Control log, discovery | 980 | 0 | 3.8 | A commit for the pending markers of each cycle |
| Cut segment, pull | 1,250 | 410 | 4.8 | One encoding and two copies |
| Rounds | 2,320 | 510 | 8.0 | Two decodings and two encodings |
| Scrubs | 630 | 0 | 0.3 | The rate of erasures |
| Scheduler, monitor thread | 2,130 | 0 | 14.4 | Wake-ups from idle |
| Collection, queries of the check, other | 1,750 | 0 | 9.2 | |
| **Sum** | **15,880** | **1,960** | | |

Raft, the peer network, the control log and the scheduler are 39%, and go mostly by the message. Three idle nodes take 0.06 to 0.08 cores, half of it in the scheduler and its monitor.

## Not tried

| Idea | Share of the profile |
|---|---|
| The span shortcut for the Collector's field order | A part of the 2.5% for parsing |
| The matcher on rich records | 4.8% at 30,000 a second |
| Inflating once without an ingest ID | 2 to 4%, but [retries across the upgrade would be stored twice](wake-ups-at-part-load.md#not-built) |
| Allocations | 4.9%, and no caller above 0.3% |
| Profile-guided optimization, `GOGC` | [Measured before](../decisions/ingest-cpu.md), without a gain |

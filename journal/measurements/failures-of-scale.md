# The failures of scale, at size

The figures and commands are in [another entry](figures-while-regrouping.md#spill-exports-and-tombstones-at-size). This is what failed on the way. The machine was oversubscribed throughout, and the changes were measured in groups, not one by one.

No run lost a record, returned an erased one or completed an erasure early. What failed was memory and self-repair.

## Query results had no shared bound

Each query was limited to 32 MiB, but so was each of its 17 workers, and a node ran 64 queries. 200 clients, `GOMEMLIMIT` 614 MiB:

| Version | Peak | Median 503 for too many groups |
|---|--:|--:|
| No budget | 6,292 MiB | 30 s, by timeout |
| Byte budgets; workers hand over their groups at 2 MiB | 638 MiB | 9.6 s |
| An overloaded scan ends the query, in place of trying the other replica and the spill | 642 MiB | 2.6 s |

The cost: under such a flood almost no large query succeeds, because each node lets a different one exceed its budget.

## Followers had no back-pressure

At 10 GB of spill one collector reached 1,291 MiB. From the code, not from a profile: only the leader refused batches when its builder lagged, while a follower, which must also decode, kept taking entries into memory. A node now counts its unbuilt ranges, and above 192 MiB its followers drop appends, which Raft repeats. A 5 GB run then peaked at 682 MiB. There was no disk space to repeat 10 GB.

## Ingest floods

| Version | Peak |
|---|--:|
| Forwarded requests charged by body size; a million 2-byte records were parsed before their 413 | 1,410 MiB |
| Records counted at the receiver, and rows charged at the leader; the 66 MB bodies are now the worst | 1,684 MiB |
| One batch above 16 MiB at a time, presized buffers, no pooling of large ones | 1,201 MiB |
| Forwarded bodies charged four times; 32 MiB proposed and 64 MiB retained log, both halved | 1,054 MiB |
| Local bodies charged four times, not twice | 1,018 MiB; 1,457 MiB in a later run |
| A buffer above 32 MiB is charged three times, so only one is filled at once; a profile showed 253 MB of them | 960 and 1,031 MiB; at most 845 MiB before the incompressible 66 MB bodies |

**Not solved.** A heap profile under 4 MB bodies showed 930 MB live in six places of 100 to 200 MB: bodies, parse buffers, encoded entries, Raft's clone of them, received log entries and builders. Each has its own budget, and their sum exceeds 1 GiB. One budget for all of them, or a lower body limit on small nodes, is the next step.

A refused 70 MB body was also reset before its sender had read the 413, because the 2 s for discarding it covered the whole body. They now cover each 4 MiB.

## A full disk stopped the node

On a tmpfs without a free byte, the first run healed and the second did not: a write to the idempotency database failed, which Pebble treats as fatal. Such writes now wait for space, and six runs healed, within 0.4 to 1.7 s. A node in that state does not finish a graceful stop. Simulated nodes still stop, because a virtual clock cannot advance behind Pebble's mutexes.

## A damaged redo log needed a spare node

A store that does not open is replaced, but a storage replica is given up only when two others are current. With two storage nodes that never happens. The store now opens with every segment marked corrupt, and repairs them from the other copy. Deleting the segments would have been simpler, but they may be the last copy.

## Ingest beside 10 million erasures

In the first run acknowledgements took up to 27 s and 6,436 attempts failed. The load average reached 620 in that run. In a second, whose ingest covered the first 150 s of 197 s of filing, none failed and the slowest took 0.3 s. The cause of the first is not established.

## A trap for the tests

When the shell that started a test exits, the kernel sends SIGCONT to its orphaned process group, which resumes the paused storage nodes. Start long runs with `setsid`.

## 10 GB of spill, repeated

On `8df232b`, with the limit on unbuilt records, 24.1 million padded records filled 10,049 MB on each collector. The collectors peaked at 673 to 678 MiB instead of 1,291, restarted within 4.5 s, and drained at 195 MB/s. The ingest floods with 60 clients peaked at 1,059 MiB on the same code, now during the incompressible 4 MB bodies; that is still above the cap.

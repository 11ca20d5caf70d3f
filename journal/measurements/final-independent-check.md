# The independent check of 6e405934

A model that wrote none of the code ran it, on real processes of one shared machine. It found no broken promise in that commit, and one in an earlier commit.

## Method

Each node had its own ext4 image and one of three zones. Beside `tombline-load verify`, disk audits and `services` over gRPC, new clients sent all three signals over HTTP: JSON and protobuf, with and without gzip and ingest IDs, and with late retries. Their traces had late roots that name an erased rider, mentions, other riders' records, or nine riders. For every read, a model computed the rows that must and may appear. Reads used searches, pages, counts, trace lookups, Loki, Jaeger, Prometheus and downloads, also straight after the 200 of a late link.

As a control, a build that ignores provisional entries failed 14 kinds of these reads. The first version of the clients missed its downloads; they now fetch the part of a late link at once.

## Fault runs

| Nodes | Variant | Faults | Records in histories | Erasures |
|---|---|---|---|---|
| 7 | Phones, service drops, a token limit, power loss of all nodes | 19 | 54,057 | 244 |
| 11 | Faults of storage, full disks, drains; link searches delayed by up to 2 s | 42 | 64,361 | 423 |
| 5 | A retention of 100 s | 16 | 69,736 | 297 |
| 16 | Faults of collectors; background load without ingest IDs | 23 | 51,899 | 237 |
| 9 | A second checker, with a network namespace for each node | 18 | 98,940 | 373 |

The faults were kills, pauses, stutter, a fifth of a core, slow and frozen disks, power loss, destroyed disks, restored snapshots, zone cuts, one-way cuts, packet loss and added partitions. The second and third runs lowered the thresholds that select the code paths of a large cluster. The runs had 16,408 late links, and a background of 3.0 million records with exact counts. None had a violation.

| Other check | Result |
|---|---|
| Stores of 0.1.0, 0.2.0 and 0.3.0 with over 500,000 spans, killed under load with open erasures | Every tracked record (19,100 to 52,900), retry response, tombstone, token and receipt |
| 24,416 reads during 500 erasures, against a model | All within their bounds |
| `recover` after two lost log disks, and after two lost storage disks | Each of the 19 and 6,069 missing records is in a reported loss |
| The patching scan of a 0.3.0 store, with a kill, against the earlier rewrite | No difference in 184 spellings and locations |
| 185 scripts of earlier findings | 180 hold |

| Script that did not hold | Cause |
|---|---|
| A storage node restarts every 7 s | Rounds took 29% of the rows, and 50% is expected. It is a known issue. |
| A tombstone of 0.1.0 on `service.name` | It keeps dropping, as the manual states. |
| Two with `--include-related` | They predate rider services. Copies that declare one hold. |
| A zone cut at 70% of the peak | The load tool now sends nothing for its first 12 s, so the warm-up of 20 s fails. With the load tool of 0.3.0 it holds (101%), and so does a copy that waits (99%). |

## Earlier commits

Nine runs on 5 to 36 nodes had 203 faults.

- Reading d1b40abb showed that [a repeated erasure could complete before its late link was removed](../bugs/refiled-erasure-before-its-late-link.md). No random run had a lagging search beside a repeated erasure. A delay in that search reproduced it, and confirmed the fix. The first probe looked for a `session.id`, whose digest stays in a link row, and so failed on correct builds too.
- Five nodes on two cores were offered eleven times what they stored. The counts were exact, but 573 of 709 reads failed and erasures took up to 258 s.
- While the host stole 40 to 60% of the CPU, four scripts missed a time limit or a precondition. All four held in the final check, in which it stole about a quarter for the first minute and then at most 7%.
- Four alarms were errors of the checkers: an expected count that ignored retention; a Prometheus range compared in nanoseconds; a single log line of a whole millisecond, which is stored at each arrival; and the expected timestamps after the correction of that.

## Changed tests

The hunks that remove a line from a test since f4496502 were read, those of renames and shared fixtures only through a filter. Three are less strict:

- The simulation [excuses a reported loss whose last copy is an overwritten entry](../bugs/overwritten-entry-counted-as-a-copy.md). That needs two lost disks, so no promise is weaker. In eight runs the new count found all 215 positions in logs that the former did. Its scenario does not assert that it has reached that state.
- With `-peak-share`, the rolling restarts measure a lower peak than before: 130,000 against 213,000 records a second. The rate in CI is unchanged.
- The test of spare collectors follows the threshold of the product from 85 to 95%.

Twelve seeds and five tests now need `-slow`, which CI passes.

Not covered: separate machines, more than 16 nodes on the final commit, damaged files outside those scripts, and rolling upgrades.

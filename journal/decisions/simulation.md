# The cluster simulation

The promises must hold under any combination of faults, and "completed" must mean that no byte is left. Tests with real processes cannot cut the power or look at every disk at the instant of an answer. `test/simulation` can; `docs/internals/testing.md` describes it.

## Result

**Seeds 1 to 2,000 passed on commit 8df232b, with no failure, in the first and only run on that commit.** It took about 6 minutes on 32 shared cores, and 4.1 CPU-seconds a seed.

| Count | |
|---|---|
| 19,440 | transient faults |
| 2,215 | operations, 389 of which destroyed two disks at once |
| 688 | recoveries of a partition |
| 2,322,937 | acknowledged records |
| 29,694 | completed erasures |
| 281,762 | disk audits |

Every attempt on an earlier commit had failed within 800 seeds, mostly around `recover`, except the last: that one, on 2b6010d, was stopped after about 760 seeds because the code had changed. So further runs were aimed at lost disks, with an uncommitted overlay that draws only those operations.

| Operations of each seed | Code | Seeds | Failures |
|---|---|---|---|
| 2 or 3, four fifths of them aimed at two disks | before 8df232b | about 1,200 | 2: bug 12, and the second wrong check below |
| 3 losses of one disk, with a check that `recover` is refused | before 8df232b | about 310 | 0 |
| As in the first row | the product code of 8df232b | 800, with 1,324 recoveries | 0 |

A seed does not replay exactly, so a pass is a sample. Bug 12 appeared once in about 2,300 seeds, and one as rare can have escaped.

### Later runs

| Commit | Seeds | Failures |
|---|---|---|
| 721f711 | 1 to 600 | 1: seed 267, bug 13 |
| 721f711 | 267, 80 times | 7, all bug 13 |
| 3571c52 | 267, 200 times | 0 |
| 3571c52 | 1 to 2,000, once | 0 |

The last run had 19,441 transient faults, 699 recoveries, 2,312,614 acknowledged records, 29,588 completed erasures and 280,912 disk audits, and took 9 minutes on 14 cores.

## Choices

**An own filesystem, `internal/simdisk`, instead of Pebble's `NewCrashableMem`.** Reading its source showed three gaps. Its only copy, `CrashClone`, makes everything that it keeps durable, so a kill followed later by a power loss cannot be modelled. An unsynced removal never survives a crash. And several disks cannot be read at one instant, which the two-copies check needs while segments move. The goroutines of a killed node finish on a copy that nobody observes.

**A process for each seed.** The first version ran seeds as bubbles of one process and died with "receive on synctest channel from outside bubble": parquet-go pools zstd decoders, which hold channels. A process also ties a panic to its seed.

**Latency only outside Pebble.** Virtual time does not pass while a goroutine waits for a `sync.Mutex`, and Pebble holds mutexes across I/O.

**Cost.** The aim was 1 to 2 CPU-seconds a seed. Measured: 3.3 s on a lightly loaded machine, and 4.5 to 5.1 s with a load average above 60 on 32 cores. The profile is flat: allocation 17%, disk audits 10%, TLS handshakes 9%, the two-copies check 6%. The checks were not thinned out to reach the aim.

## Bugs found

| # | Symptom | Cause | Fix | Kept as |
|---|---|---|---|---|
| 1 | A 200 with one durable copy (8 of the first 100 seeds) | After `recover` the seed is the only voter and commits alone. | 503 until there are two voters. | scenario `recovery-with-full-spill` |
| 2 | A new node never joins (seed 128) | The control leader was a controller outside the join list, and the leader hint had no address. | The hint carries the address. | `TestClientFindsLeaderOutsideItsList` |
| 3 | An acknowledged record drops to one copy (seed 13) | `recover` during an election took "no leader" for "no quorum" and destroyed a healthy replica. A second call also repeated a recovery from stale reports. | Replicas report their voters and recovery count; a log with a quorum is left alone. | `TestRecoverLeavesAnElectingPartitionAlone` |
| 4 | 503 for ever after `recover` (seed 15) | The durable offset waited for a segment with the new offsets, and the full spill refused the batch that would have made one. Inferred from the code and the configuration of the seed; the log had no error. | The first cut after a recovery makes a segment even if it is empty. | scenario `recovery-with-full-spill` |
| 5 | "slot is not open" for ever (7 of 50 runs of a scenario) | The seed had missed a slot move that the controller had finished. | A recovered leader follows the map and imports the idempotency records again. | scenario `lost-log-quorum` |
| 6 | A 200 with one durable copy (seed 1438) | `CreateDirectory` took an existing parent for durable, although a failed fsync or a kill had come between its mkdir and its sync. | It also syncs the deepest existing ancestor. | `TestCreateDirectorySyncsTheParentThatAKilledCallLeft` |
| 7 | 37% of the CPU of seed 33 in TLS handshakes | Each call to a replaced node's ID dialed its successor and completed a handshake. | One such dial a second. | no test |
| 8 | Erasures blocked by `rule_backfill` for ever (3 of about 770 seeds) | A partition that was added during a backfill started after the sequence of the rule change, and never logged its version. | The leader logs an erasure entry also when only the rule version is behind. | scenario `partition-added-during-backfill` |
| 9 | After `recover`, records that one storage replica had kept were dropped (seed 88) | A replica decided from a map that it had read before a long poll, and took the new segment from the spill instead of following its peer. Inferred from the log and the code. The records were within the declared loss. | The offsets of the spill decide. | no test |
| 10 | A 200 for records that are on no disk (seed 451) | The seed was a deposed leader. `recover` committed its divergent tail at offsets that storage had consumed from the true log, so the records were skipped, and their idempotency record answered the retry. Inferred from the log and the code. | Idempotency records above `may_be_lost_after_offset` are ignored, so a retry stores the batch again. | no test |
| 11 | None; found by reasoning. The two storage replicas could differ after a log recovery. | A replica skipped a peer that was down, although it may hold records that the recovered log lacks. | It waits until the peer returns or is attested. A quarantined peer is skipped: it is released only after the others have caught up, so the wait would never end. | `TestLogRecoveryIsNotCrossedWhileAPeerIsDown` |
| 12 | `inspect` could not decode an export after a power loss (aimed seed 12566) | A torn Parquet file survived without its source file, whose directory entry was not yet durable. No erased subject was found. | The source is durable before the output is created, and is removed after it. | `TestFilesCanBeAuditedAfterAnyPowerLoss` |
| 13 | A controller cannot start after a power loss during its start (seed 267) | Pebble 2.1.7 creates a manifest, creates the marker that names it and removes the old marker, under one directory sync. The new marker survived without its manifest. | The directory is synced before a marker is created or removed. | `TestSyncedKeysSurviveAPowerLossAtAnyCall` |

Bug 5 survived 900 passing seeds, because the simulation destroyed disks only in a cluster that had just been seen healthy. It was suspected from reading the code, and appeared as soon as the survivor was allowed to lag. Seed numbers belong to the fault lists of their time.

Seeds 95 and 1416 passed when they were repeated without the fix of bug 8. Its scenario reproduced it only once the new rule matched every record, which makes the backfill slow.

The wait of bug 11 has a cost: while that peer is down, the new records of the partition stay in the spill, and a full spill answers 503.

Bug 13 was first attributed to the changes before 721f711, but lies in the library. The focused test cuts the power at each filesystem call of three starts. Without the fix, 17 states did not open, and 4 opened without their synced keys, as expected when only the removal of the old marker survives. No seed had shown the second form. Both need a filesystem that reorders the changes of one directory, which POSIX allows; neither was reproduced on a real one. The fix adds filesystem calls and so moves the point at which seed 267 cuts the power: the focused test is the evidence, more than the 200 repeats.

## Changed checks

**Recovery after one lost disk.** Seed 1897 demanded that the cluster repair itself after one lost disk, but a log had been down to two voters: a replica had failed to open on a full disk and was given up before its replacement had joined. The check was taken for wrong, and the simulated operator was made to call `recover` after any lost disk. That excused no loss, but it hid a product bug, which the [final review](../measurements/final-review.md) then fixed. Now the operator still calls `recover` after one lost disk, and the seed fails unless the call is refused and the cluster repairs itself.

**Duplicates after a log recovery.** Any batch with an unknown outcome could be stored twice once its log had been recovered, however much later it was sent. Now its unknown attempt must have started before the cluster was repaired.

**The second wrong check.** Aimed seed 32455 reported duplicates of three batches after a log recovery, while slots were moving to added partitions. The check allowed a duplicate only if the retry was stored in a recovered partition, but a retry follows its slot. The cause is inferred: the log has no positions, and 24 repeats passed. One of them did show a batch at `0:15`, in the lost part of that log, stored again at `3:31`, in an added partition. The check now also accepts a retry in an added partition. This is looser, within the documented limit, and only its author has checked it.

**A single copy judged at the position of a later retry.** Seed 573 reported a record at `0:1099511627884` in the shards of only one destroyed disk at 51.6 s. That position was acknowledged at 65.1 s. At 51.6 s the record was at `0:38`, and `recover` had declared the log lost above offset 29. The check exempts declared losses, but looked up the latest position of the record, which the retry had replaced. It now keeps one observation for each record and position, so an exempt position no longer hides a later one either (`TestLostLogExemptsOnlyItsOwnPositions`). The old check failed 2 of 33 repeats of the seed.

The first guess, a run of an interrupted attempt, was wrong in both traced repeats. Round 5 was committed with two copies at about 15.5 s, as two of three controllers, which were also both storage replicas, lost their disks. The copy on a surviving node was deleted after the attestations; that the recovered layout lacked round 5 is inferred from this. So `recover` does not salvage the runs of a round whose commit is lost. It declares their records lost with their source.

Drop counts are still not checked in a seed with a log recovery, in any partition.

One limit was found by reasoning and is now documented: after a log recovery, storage can hold a batch whose idempotency record is lost, so its retry stores it again.

## Deliberate breaks

Each break was compiled in with `go test -overlay` and never committed. Seeds ran from 1 upwards, at most 25; the table gives the first that failed.

| | Break | Seed | Caught by |
|---|---|---|---|
| I1 | The table is not consulted after log truncation | 1 | history: `retry_answer` |
| I1 | No wait for an attempt in flight | 1 | history: `retry_answer` |
| I1 | A snapshot copies no idempotency records | 1 | history: `retry_answer` |
| I1 | A slot move imports none | 2 | history: `conflict` |
| I2 | No second filtering after an erasure entry overtakes a batch, with 300 ms of delay to widen the window. The delay alone passes 25 seeds. | 1 | disk audit: a log file |
| I3 | The ingest filter forgets tombstones after 8 sequences | 2 | disk audit: a segment |
| I3 | A node that lacks tombstones does not wait | 1 | history: `erased_record` |
| I4 | No fsync of the log | 1 | two copies |
| I4 | The log is truncated before the spill has the records | 1 | two copies |
| I4 | One storage replica makes an offset durable | 1 | two copies |
| I5 | The generation is not compared | 16 | the rolled-back node is not quarantined |
| I6 | Only active replicas are consumers | 2 | disk audit: a log file |
| I6 | The reader watermark ignores live responses | 4 | an erased subject reaches a client. Missed in 25 seeds before the client with stalled answers was added. |
| I6 | Exports are no consumers | 1 of `stalled-exports` | disk audit: the durable state of a Parquet file. Missed in 25 seeds before that fault was added. |
| I7 | A store acknowledges without regard to its segments | 4 | disk audit: a segment |
| I7 | `Send` raises the stamp without scrubbing | 14 | disk audit: a segment |
| I7 | No admission floor, and no minimum stamp in a fetch | none | **Not caught.** See below. |
| I8 | Nodes that are down do not block | 1 | disk audit: the log of the down node |
| I9 | Readers skip the ledger head | 1 | history: `erased_record` |
| I9 | Pages are not masked | 1 | the query after a rule change |
| I10 | A duplicate logs its attributes | 1 | the scan of log lines |
| I11 | Storage is read beyond the start of the spill | 7 | history: `duplicate_record` |
| I11 | A lagging replica answers | 1 of `long-storage-stall` | history: `missing_record` |
| I11 | Corrupt pages are skipped | 1 of `corrupt-storage-replica` | history: `missing_record` |

Without the admission floor, a copy is dirty only if its donor is behind the receiver's watermark. That donor blocks the completion itself, and the receiver scrubs the copy within milliseconds, so the violation needs a repair whose donor acknowledges inside that window. The simulation did not produce one.

A second reader checked the change of `8df232b`. It excuses a duplicate only after a log quorum was destroyed, for a batch whose first attempt had no answer and began before the recovery. It is wider than it need be in one way: it does not ask whether the slot came from the recovered partition.

## A partition that looked repaired with a lost voter

Seed 1954 of 2,000 failed on `2b279fa`, and not again in six repeats: `recover` was accepted after the loss of one disk. The node had lost a disk ten seconds earlier too. Its replacement had become a fourth voter and then stalled, so the log had not removed the old one. The attestation took the old replica out of the map, the status showed three active replicas, and the operator of the simulation went on. The second loss left two of four voters. We infer that from the event log: the leader lost its quorum while the third node was up.

`recover` was right, and the status was wrong. A partition now counts as under-replicated while a replica reports a voter that the map lacks (`TestPartitionWithALostVoterIsUnderReplicated`).

## Rounds and whole traces

`platform.Env.ObserveStep` reports the start and the end of 21 calls and commands of regrouping and discovery, and a fault can start inside each. Seeds 1 to 20 of `fault-at-every-step` hit each step 20 times, once with each variant, and seeds 1 to 21 of `lost-state-at-a-step` rolled a node back at each step once. All passed.

### Bugs found

2,000 seeds on e505108 had 7 failures.

| # | Symptom | Cause | Fix | Kept as |
|---|---|---|---|---|
| 14 | A link row in a source keeps a subject after its completion (seeds 609, 739, 1540, 1943) | Collectors extrapolate the uptime while the controllers are down, so arrivals ran ahead by more than the margin of a link tombstone. Discovery saw the regrouped row, which has an earlier time. Three of these seeds failed 13 of 36 repeats, and the four pass 80 of 80 since. | The arrival protects only pending markers. | `TestCheckRowAppliesOwnersAndLinkTombstones` |
| 15 | The same, with aliases (seeds 490, 1995) | A replica derived link rows under its current rules, so two copies of a range could differ, and discovery reads one. Inferred from the code: seed 1995 passed 12 repeats without the fix. | Link rows follow the rules of the last erasure entry. | `TestLinkRowsFollowTheStampOfTheLog` |
| 16 | A receipt lacks a download (seed 1092) | An export read rows, both storage replicas were lost, and after `recover` it found no owners for them. Inferred from the history. | Such an export fails. | `TestOwnersAreNotResolvedAcrossALossOfLinks` |
| 17 | None; found by reading. An export could keep a linked record past a completion. | Its deletion released its links, while a holder that had not heard of it kept the files. | The holder releases them, after the files. | `TestOnlyExportsWithFilesHoldLinksBack` |

A grace period would not have closed bug 17, because a holder can be cut off for any time. Asking the catalog before each sweep leaves a race with a slow discovery.

The first check of committed rounds failed seeds that were right: a failed attempt can leave one copy of a record which `recover` then gives up, and the frontier passes it. It made two breaks look caught. The check now excuses the declared losses, and both breaks were repeated.

### Copies that discovery does not read

Seed 9077 left link rows of an erased subject on a storage replica in 11 of 100 repeats, the fifth bug with this symptom. The full disk, the partition and the power loss in its log were incidental. A *joining* replica had copied records that the recovered log lacked. Its peer consulted only active replicas before it crossed the recovery, so the two differed, and discovery reads one copy for all. Reading the code showed a second path: discovery accepted the spill for offsets before a recovery, which only storage has. With both fixed, the seed passes 80 of 80 repeats.

All five bugs rest on one assumption: that the copy which discovery reads has every link row of the others. The subject link, which covers the exceptions, compared the arrival of a row with that of a window, which come from different clocks. Options for removing the digest without either assumption:

| Option | Result |
|---|---|
| The subject link removes the digest from every row | Rejected on paper. A partition that is added or recovered after the pass can hold rows that the repeated discovery needs (I13). |
| The same, and a new log waits for the ledger head | Rejected on paper. A recovery also commits the uncommitted batches of its seed, which were filtered long before. |
| The same, once every consumer has acknowledged the erasure | Sound, but a third step in the ledger: the first erasure of a burst would wait behind the link entries of later ones. |
| Discovery reads every copy | It doubles the first read, and one node that is down stops the link tombstones of all. |
| The subject link removes the digest from every row, and leaves a pending marker in a row that is newer than the expired ones | Built. The clock decides only about the marker, and a needless marker costs one link tombstone. |

Subject links are now also appended after any recovery. A cluster with neither an expiry nor a recovery has none, which keeps its discoveries that find nothing free; it still relies on equal copies. They are no longer queued from a backup or from lost controllers, where they preceded the discovery and hid its rows.

With this mechanism alone, and the replicas left to differ, no digest stayed in 75 repeats of the seed. But 5 of them kept a *linked record* past the completion, and one receipt lacked a download. So the mechanism protects digests only, equal copies remain necessary, and the simulation still notices when they differ.

Two more paths were found by reading, and each was reproduced by a unit test.

| Path | Effect | Fix | Rejected on paper |
|---|---|---|---|
| Without rounds, each storage replica expires its segments by itself, up to a minute apart. Discovery accepted the shorter copy. | The other kept a digest and linked records past the completion. | Discovery reads the dropped offsets in the next copy. The first fix still accepted the shorter copy after the longer one had failed; the pass now fails. Subject links follow once the uptime exceeds the retention, which covers the digests of a joining copy. | Expiry before each acknowledgement: the uptimes of two nodes still differ. |
| A scrub adds a pending marker to a segment that a locator run covers. | Later passes skipped the segment, so its linked records stayed. | The run is removed before the patch is logged, and built again. Only unread rows get such a marker. | Never narrowing by the marker: each pass would probe every link shard of the month. |

In seed 664 a receipt lacked a download. One partition had no leader, so the export fixed its offset 2 s after that of the other, and took a record whose link lay beyond the other's offset. The record got no owner, and the export was deleted before the link tombstone came. Owners are now read through a second flush. The cause is taken from the history, and `TestOwnersAreReadThroughAFlushAfterThatOfTheRows` keeps it.

Seed 14117 was a fault of the test. It flipped bits in both files of one export part, for which `inspect` rightly fails instead of reporting no match. The audit now restores the source file on its clone (`damaged-export-parts`).

### Breaks of I12 and I13

Each was compiled in with `go test -overlay`. It met its own scenario if it has one, then seeds 1 to 4 of `fault-at-every-step` (*steps*) and random seeds 1 to 8, and then the unit tests. A guard that no correct node provokes, and a collision of 64 bits, met only the unit tests. Bold tests were added because nothing had caught the break.

| Clause | Break | Caught by |
|---|---|---|
| I12: one commit | Every second commit leaves the frontier | steps 1: `duplicate_record` |
| A fixed range | The frontier moves to the lookahead | steps 1: disk audit |
| Registration before the first byte | A holder writes the run of any round | **`TestOnlyTheRegisteredAttemptWritesARun`** |
| An epoch | An attempt has the number of the failed one | `TestCommitIsRefused` |
| The commit checks the epoch, the holders and the stamp | Each check removed | `TestCommitIsRefused`, three times |
| Durable on two machines | Runs of rows are not copied | steps 1: **the check of committed rounds** |
| Sources remain consumers | A storage replica ignores its segments after the first round | **`stalled-scrubs`**: disk audit |
| | A file stops counting before it is deleted | `store.TestModel` |
| Outputs are consumers | The shards acknowledge every sequence | `stalled-scrubs` and seed 2: disk audit |
| | An abandoned run is forgotten | steps 1: disk audit |
| | Slices hold no stamp | `TestAttemptHoldsErasuresBack` |
| A query pins the layout | The ledger read does not wait for the layout | **`TestReadHeadWaitsForTheLayout`** |
| Or fails | A source that has dropped rows answers | `TestReadStartsAgainOnStaleLayout` |
| | Shards are read beyond the pinned round | `TestReadStartsAgainOnStaleLayout` |
| | A merged run answers for an earlier round | `TestClosedWindowIsMergedOnceAfterTheGracePeriod` |
| Rows keep their positions | Slices lose the ordinal | seed 1: `duplicate_record` |
| Repeated elsewhere | Suspects are not avoided | `TestFailedRoundIsRepeatedOnOtherNodes` |
| Never stops ingest | Storage waits for the attempt | **`failing-rounds`**: a batch is refused |
| I13: before a drop | The entry has no links | steps 1: `linked_record` |
| The other subjects | The entry has only the pending markers | steps 1: `linked_record` |
| | A link tombstone settles every subject of its key | `TestCheckRowAppliesOwnersAndLinkTombstones` |
| Before a scrub | The tombstone removes the subject from link rows | steps 1: `rejected_count` |
| Durable on two machines | Runs of link rows are not copied | seed 6: `recover` finds a loss after one lost disk |
| Or the records are gone | Completion does not wait for discovery | steps 1: disk audit |
| | Completion does not wait for the link entries | steps 2: disk audit |
| | Links expire without the horizon | `expiring-links-and-records`: `linked_record` |
| | Links expire beside an export | `TestLinksAndWindowsExpire` |
| Full digests | 64 bits of a trace in link tombstones, and in their cache | `TestLinkTombstonesSurviveACrashAtEveryWrite`, twice |
| | 64 bits of a trace in the join | `TestTraceTableListsItsDigestsInOrder` |
| | 64 bits of a subject in a tombstone run, and in settling | **`TestRemovalComparesFullDigests`**, twice |

The simulation misses most breaks of a query's pin. A source keeps its rows for 5 s after a commit, and few simulated queries are that slow. The first `stalled-scrubs` stalled a file name that is never synced, and passed with both of its breaks.

## A spill that outlived the links of its rows

Seed 1473 left linked records on a disk after the completion, in about a third of its runs, also at 0f86df5. A storage replica was cut off for longer than `link_horizon` and could not be replaced, so the spills kept rows that rounds had regrouped from the other replica. Their link rows expired. A later erasure removed the regrouped rows by their owner, but found no trace, and the copies in the spill have no owner. With default settings that takes an outage of 13 hours, such as of one node of three.

Links now expire only when every spill and storage replica reports that it has dropped those rows. The alternative, that a consumer drops them before it acknowledges, was not built: it would need a current layout for each acknowledgement.

## A recovery that removed the second survivor

In seed 1749, two disks were lost while a log had four voters. `recover` continued from one of the two survivors, and the other deleted its log a second before the new replica had caught up, which breaks I4. It now keeps its files until then. The wait ends after 30 s, and does not start without a free collector, because the replacement may fit only on that node.

The change to the check of seed 573 was reviewed by a model that did not write it. It exempts the same positions as before, and keeps an observation for each.

## Upgrades, expiry and raised horizons in random seeds

The bugs of linked records needed several of these at once, and each had only a scenario of its own. Six seeds in 23 now form at cluster version 2, or have a retention of 45 s, or both. A read must return a record only from 30 s after its 200, so a shorter retention would require nothing, and the faults of those seeds last 90 s to meet the expiry. A first version drew both at random. It changed three of the four default seeds, so the remainder of the seed selects them.

The recorder now makes the raise, so the history has it. The raised horizon is required of two records that are both sent after its 200, unless a recovery of the controllers may have undone it. Across an upgrade, a rejected record may link, and must once the recorder has seen the end of the scan.

Destructive operations follow the finalization, because their checks require fixes of cluster version 3. The workload has no trace ID in text: the checker has no model of a record that changes its trace. Both bugs that an independent tester (a model) found in the scan on the same day needed a long scan, which a simulated store does not have.

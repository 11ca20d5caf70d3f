# Review of the changed checks

A changed fault test must be as strict as before. This independent check read every change to an existing test or checker since 59664dd. It compared each with the promise that it checks, and ran no mutations. Changes that only add cases or follow a signature are not listed.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `TestTombstoneCheckMakesNoRPC` | A batch with a new trace of an erased rider may make 8 calls of each method; replays, retries and other riders make none. | **Weaker in one point, restored.** The first arrivals had lost their bounds on the rejected count. The allowance follows I14, and still excludes a call for each span. The test also failed when the 10 s search for markers fell into its window. The two methods of that search may now be called 6 times in a window of 120 batches, and 3 more for each 10 s. |
| `losses_test.go`: a batch may be lost | Only if no surviving disk could read it. A damaged range counts as a reported loss. | Stricter. Damaged ranges come with new faults. The narrower rule found [a wrong count](../bugs/spill-after-a-log-recovery.md). |
| `losses_test.go`: links after accepted damage | All earlier links may be lost. | **Weaker, and it hid a bug**, now [fixed for intact records](../bugs/link-rows-of-a-salvage.md). It stays for the links of dropped, lost and already erased records, a known issue, and is wider than those: the checker has one instant for all traces. |
| `verify`: late links | No wait of 2 minutes; the records are hidden from the 200. | Stricter |
| `verify`: counts and drops | Bounds allow a second copy, or lost drops, only for batches that the simulation marks. | As strict on real clusters, which mark none |
| `verify`: other keys | A record with a rider, and a trace with 9 riders, must stay when a session is erased. | As strict: it follows the changed rule of matching.md, and requires the new outcome. |
| `missing-spill-directory` | Requires every lost segment back while storage stalls, not a replaced directory. | Stricter |
| `expiring-links-and-records` | Keeps the exports, and lets link shards outlive the retention until those are deleted. | Stricter for records. Link rows may now expire after the faults instead of among them, if an export is ready. |
| `foreign-controllers` | New, and also drawn by random seeds. | Nothing relaxed |
| `lost-commit*` | Against c46b1aa, it repeats its setup until the runs hold every batch, and removes an unopenable replica after `recover` has refused. | As strict: the runs must be the last copies, the checks afterwards are the same, and the 409 is a further one. |
| `rollback_test.go` | Also checks the answers of retries, and a replaced log. | Stricter |
| `stale_survivor_test.go` | Two more clients erase, change rules and export. They send their first batches before the outage. | Stricter: those clients are new. A full spill refused their batches in seed 190, which is documented. The workload still sends during the outage. |
| Spill tests, `tombline-load services` | No extra erasure, no minute of waiting. | Stricter |
| `TestRecoverPartition` | Expects a 409 while storage may be repaired, then the same loss. | Stricter |
| State-file tests | A lost `state` must not hide a lost segment or skipped offsets, at any restart. | Stricter |
| Postponed removal | The files stay for an hour and are reported, where a timeout removed them. | Stricter |
| Membership harness, placement model | Replicas report `IsRedundant`, and the log of a down node stays `leaving`. | As strict. `unwitnessed-rollback-and-replacement` checks the real comparison. |
| `TestHolderRestart` | A running export is 503 while its holder is silent, and `failed` after the restart. | As strict, for the changed behavior |
| `TestPassFailsIfTheFrontierPassesARead` | A pass must follow the rounds and find every trace. A read of owners must still fail. | Stricter |
| `TestLookaheadCoversAPartitionThatFailedDuringAControllerOutage` | Removed with the estimate that it tested. | Stricter: `TestOwnersAreSafeWithAnyLookahead` checks the outcome. |
| `FuzzText` | The reference skips a value on the line after its key, for new clusters only. | As strict for earlier erasures. For new ones, a table of cases covers that layout instead. |
| Console and evidence tests | A replay follows the completion. `user_id=someone` became a certain ID. | As strict. Only a completed erasure promises the drop, and an uncertain value makes `sharing` unknown. |
| The value `nobody` | Two tests failed when filing refused it. | Unchanged tests: the product accepts it again. |
| The audit of store files | Accepts a derived link row at the position of a surviving record. | As strict. Changed with the salvage, by this review. |

## Checks that were relaxed before 7554404

| The check did not see | As strict as the promise again? |
|---|---|
| Drop counts and time buckets after any log recovery | Yes, through the last batch that a log or storage has kept. The first version of that check changed a copy of each operation and had no effect, which a second review found. The retries of a lost batch are [checked too](checks-of-lost-batches.md). |
| A duplicate in any added partition | Yes. Only a batch of a recovered log may have one, if the disks had [its rows without its outcome](checks-of-lost-batches.md). |
| A receipt that overcounts for each recovery of any partition | Yes, with the same bound. |
| Other clients while a future survivor of the controllers is down | Yes, in odd seeds and in `stale-survivor-beside-clients`. |
| Link expiry beside ready exports | Yes, and `exports-beside-retention` compares it with a model. |
| A changed retry answer after a diverged log resends a batch | Yes. Retries after the resend must get the first answer, except those of the last 100 ms before the restore. |
| Records of a late link | Yes |

## The review after 36f4ac4

Further independent checks read that table and the tests that the fixes of links had changed.

| Check | Verdict |
|---|---|
| Drop counts and time buckets; late links in `verify` and the spill test; the test change of 15dc230 | As strict as the promise. `tombline-load services` was not read again. |
| `TestExpiredRecordKeepsItsLinkUnderALaterAlias`, `TestOwnerOfARoundBeforeARuleChangeKeepsItsSharedTrace` | Stricter: expected failures became assertions. |
| `loseDerivedLink`, `linked-record-outlives-naming-record*`, `TestTraceOfTheFirstReleaseIsSharedOnlyWithASecondPerson` | As strict |
| `TestMarkersAreNoValues`, `TestPendingMarkerLinksTheVariantsOfLaterErasures` | As strict, with the new flag of a merged marker |
| `TestRowWithAVariantGoesWithAnErasureOfItsStemAndAnotherOwner` | **Weaker.** It became an expected failure when its fix was undone. It also lost two unrelated assertions, which are restored. |
| `TestTombstoneCheckMakesNoRPC` | Slightly weaker, and accepted: three methods that no batch calls have an allowance, and [no round runs](../bugs/round-inside-a-call-count.md). |
| `erasure-across-a-restart-before-a-resend` | **Weaker** at b889c21, where it skipped its fault without a file. 230c7b6 restored it. |
| `TestNineProbableRidersMakeATraceShared`, and the test of table names | **Weaker** at f27010e. The two changed cases of the first are expected failures now. `payment_users` became `group_users`, because the former now counts as probable. |
| Tests of equal log lines, resends, restorations and resumed leaders | As strict or stricter |
| Retry answers after a resend | **Wider than the manual, and narrowed.** Any failed early attempt excused every later answer. A retry after the resend that is stored as a new batch is no longer excused for that reason. A changed replay still is, even if the early attempt reached no node. |
| Restored records | **Wider, and narrowed.** Any alias in the run excused every record of a trace with an erased one. Now only a record that may use an alias is excused, still also if its rule preceded the erasure. |

With both narrower rules, the slow simulation, 200 new seeds and 20 seeds of each of 8 scenarios of rollbacks and losses passed. An independent check found them stricter by reading. It also found that 895f0ca had weakened `deposed-seed-without-the-spill-of-a-snapshot`, which c2b3186 restored.

At 52f0016, these excused more than the manual:

- After any damaged range, `LinksLostBefore` excuses all earlier links, and the restoration of every record with a trace ID.
- If the answer of `recover` is lost, the disks are not audited, so duplicates and overcounting receipts are excused without that evidence.
- `LedgerLoss.KeptUntil` excuses every later 404, even if a current controller survives. Only the test of 1839574 checks that case.
- `expireLinksAmongFaults` can pass without an expired link row while an export is ready.

## Narrowing those exemptions

| Check | Now |
|---|---|
| Links after a damaged range | Excused only for the traces of a batch that has a position in that range, or no known position. The same holds for restored records. A lost link shard still excuses every earlier trace: the shard of a trace is keyed, and `links_lost_at` in the receipt says no more. |
| A lost response of `recover` | The disks are audited before each call, and the recovery is taken from the next cluster description. A duplicate without an audit is a violation. Scenarios that call `recover` themselves get the same audit, which they had lacked. |
| Link expiry | `expiring-link-rows` deletes ready exports and fails unless link rows expire. The earlier scenario stays, for exports that keep their links. |

With these rules the slow simulation, 120 new seeds from 1000000, and 16 seeds of the new scenario passed at the first run. They found no bug.

## The review at 72e8b9dd

By an independent tester (a model) that wrote none of these checks. A *mutation* is a build that was broken on purpose.

| Check | Verdict | Evidence |
|---|---|---|
| A changed answer in the last 100 ms of a restore | **Wider than the manual, and narrowed.** A retry that the stop interrupted has no position, so it counted as uncommitted. It excused a new position for its batch, even if an earlier answer was committed. | `TestRollbackExcusesANewPositionOnlyForAnUncommittedAnswer` failed in two of its three cases. With the narrower rule, 51 scenarios of the rollback tests passed twice. |
| 8 calls of each method for a late link | **Wider, and narrowed.** The promise is one commit for a batch, so `erasure.settle_markers` now has the 3 calls of a forwarding. In 2 of 3 runs the test also sent through the controller leader, which makes no such call. The searches keep their 8, and took 46 calls for 25 batches. | A mutation with five calls made 115. The earlier limit was 200, and is now 75. |
| Traces after a lost link shard; 404s after a loss of the controllers | As strict, by reading, as [the earlier review](review-of-the-checks-for-kept-batches.md) found. | |
| `lost-commit-and-runs`: 08d8a4fc, 4c9d3318 | As strict. Both change only which round gets the fault. It must leave a copy of all 12 records, which the promise requires too, and the removal fails if it finds no run. A commit with one copy would be passed over here, but fails the check of each commit. | A salvage that drops rows, and one that fails for a missing run: each failed 2 of 2 seeds. |
| `damaged-link-pages-of-spills` without rule changes or the skip: 616eff10 | Stricter: every run reaches the damage. Fixed rules are the case that it was written for. No scenario has that damage after a rule change, where the filing gets its documented 503. | A spill that drops its derived links failed 12 of 12 runs of the fixed seed, and 3 of the seeds 0 to 3. One that only does not replicate them passes, because its own file survives here. Unchanged, 12 of 12 seeds passed. |
| `slow-flushes-of-overlapping-rounds`: f9e5d17a | Stricter. It requires the event, not its effect, which a unit test has. | Rounds without the limit failed 3 of 3 seeds. Rounds that count the event and keep the rows pass it, and fail `TestRoundLeavesTheRowsThatNoFlushFollows`. |
| `batches-beside-a-partition-without-quorum`: 737cab5c | Stricter: the bug must show in each run. | Without the power loss of the running collectors, 4 of 4 runs had no violation. |
| An unchecked download during the upgrade scan: 72e8b9dd | **Wider than the manual, and narrowed.** It also excused a receipt from before the finalization, and every receipt of a run without one. The history now has the last read of the rules before the upgrade, and an earlier receipt gets no exemption. | Two more cases in `TestDownloadDuringTheUpgradeScanMayBeUnchecked`. No receipt failed in 40 seeds with an upgrade, from 6000625. |

One of those seeds, 6000812, failed another rule. It did so again in 1 of 21 repeats: after the recovery of lost storage, the retry of a lost batch had 9 rejected records, and the check expected at most 8. Its trace had the mention of an erased rider and the identity of another. That the retry left out an unnamed record of that trace is inferred from the counts. The check is unchanged.

`TestTombstoneCheckMakesNoRPC` failed in 1 of 20 runs, in the part that allows no call. Two leaderships had returned to their preferred nodes 5 s after the restart, which made 4 calls of `partition.check_replica` and one of `partition.reserve`. Each may now be called 12 times among 120 batches. Another developer (a model) has read that allowance: one call for each batch would exceed it tenfold.

**The script for an erasure without the ledger** is outdated, not the product. It waits for a count before it files, and a cluster without its ledger [refuses reads](../bugs/reads-without-the-ledger.md) on purpose. A copy that waits only for leaders and nodes held in 2 of 2 runs and without its trigger, and still found the bug at 7554404.

## Tests of the stalls

Each is an expected failure that shows the mechanism of a known issue by counts or virtual time, not its size. Each gave the same result in 20 runs.

| Known issue | What the test shows | It finds no violation |
|---|---|---|
| A new leader without CPU time | A search waits 30 s for an inherited batch that has no trace. A batch of 16 MiB, which only the stalled build decodes, stands for the slow decoding. The 503 of the reads is not checked. | Without that batch |
| Senders that dial each collector | In the model of the machines, with the real planner, 5.5% of the batches meet a late receiving node, against a bound of 3%. A fix outside the controller would have to be added to the model. | With a balancer |
| Counts in a burst of erasures | A count reads 268 pages after 200 erasures. | Without erasures |
| Lookups during the scan of an upgrade | A lookup of an absent subject plans 43 of 43 pages. Only [a filter written at ingest](../decisions/stalls-of-reads-and-filings.md) could pass it. | After the scan |
| A controller failover at the limit of storage | The new leader builds a finished round again. | Not tried: it takes the fix |
| A small `disk_reserve` | The logs of one database take 16 MiB for one key, with 8 MiB free. | With memtables of 512 KiB |
| A burst on hundreds of idle collectors | **No test.** Its [inferred causes](../decisions/connections-before-the-load.md) are the tunnels of those machines and the first use of their memory, neither of which is in the process. It did not show on 118 machines. | |

Every test that the known issues name exists and is an expected failure, and every expected failure has a row.

## The last changes

A developer (a model) who wrote none of these read them. None was tried with a broken product.

| Commit | Change | Verdict |
|---|---|---|
| de711e2e | A node releases an attempt within 5 s of its own start, instead of 9 s after that of the step | It is the documented timeout. |
| 0efbab7b, e8f60bed | The mark of the failed run accepts only one rule. The scenario of protected traces has more cases. | Stricter |
| 508eb37c | `has_ingested` survives a second recovery | The earlier expectation was the bug. The new one only keeps records longer. |
| 25ee4ce0 | A retry that a recovery allows to be stored again has its own retention | Looser for exactly those attempts, as the manual states. The records must still be absent before and after that period. |
| 3183c26b | The test of a reverted fix is an expected failure | It has a row in the known issues. |

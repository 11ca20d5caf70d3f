# Which stalls of reads and filings can be fixed

| Stall | Verdict | Reason or evidence |
|---|---|---|
| Counts in a burst of erasures | **Partly fixed** | [None timed out in three runs](../bugs/counts-repeat-the-mask-of-a-burst.md) at 187,000 records/s on three cores, but the slowest took 19 to 26 s. A nearly equal build failed 38 of 175 reads on a starved host. |
| Reads wait for all open erasures after a restart of the controllers | **Fixed** | [A search for the markers](../bugs/read-barrier-waits-for-earlier-erasures.md) ends the barrier. Shown in the simulation, not on real processes. |
| Heavy overload fails most reads | **Not reproduced, so not shown to be fixed** | See below. |
| A filing gets 503 after a rule change, while a shard or a needed storage replica is down, or its search is slow | **Open.** A fix seems possible, and was not built | See below. `damaged-link-pages-of-spills` showed it in 9 of 12 seeds, and passes all 12 without the rule changes of the workload. It now omits those: a skip on that timeout also hid a stalled filing without a rule change, and ended the run before the damage. |
| Erasures wait for the scan after a new matcher or alias | No fix | A completion states that no stored byte matches under the new rules. Two stores can differ only in one unread page, and need opposite states. No index has what the old matcher did not extract: [backfill.md](backfill.md#options). |
| Counts and subject lookups time out during that scan | No fix for stored data | An unread page can hold a match of the lookup, or of an earlier erasure that the count must mask. The test of a page is within three times [its roofline](backfill.md#roofline), and reads share it. Only a filter of all words, written at ingest, could spare later scans; that is a cost, and it was not built. |
| A complete read fails while every storage copy is down | No fix | The running nodes have the same bytes whether or not storage holds a match: [the proof](../bugs/reads-during-a-storage-stall.md). `count-during-a-storage-outage` therefore requires the 503. |
| Reads fail for minutes after a long outage of storage | **Not reproduced** | Both storage nodes were killed for 125 s at 120,000 records/s. From their start, 15 counts of everything and 15 searches succeeded, the slowest in 3.7 s. One run; no longer outage was tried. |
| Reads fail without a controller quorum | No fix | A node sees the same when the quorum is down and when it is cut off from one that has just accepted an erasure. The first needs the record, and the second forbids it. A lease would only move the failure to its end, and make every 202 wait for it. |
| Filings fail without it | No fix | A 202 promises that no node returns the subject. A minority cannot tell whether a majority is serving reads elsewhere. |
| A batch with a late link gets 503 without it | No fix | The same: its 200 promises that no node returns that trace. Its other records are stored. |
| A node cannot start without it | No fix for votes and reads | A current directory has the same bytes as one that was restored from a snapshot, or attested as destroyed. A node could forward batches meanwhile, which was not built. |
| A partition without a leader fails the reads of late-linked traces | No fix | Its log may have the ninth rider of the trace, or a veto. With equal bytes elsewhere, the records must be returned in one case and hidden in the other. Only those traces fail: [provisional-entries.md](provisional-entries.md). |
| An absent node blocks all erasures | Required | Completion must cover every copy, and an unreachable disk may have one. [A machine check](machine-check.md) shortens the wait. |

## Heavy overload

The [earlier run](../measurements/final-independent-check.md) failed 573 of 709 reads, and its erasures took up to 258 s. It had a checker of its own, which was not repeated. This one had five nodes on two cores, `tombline-load services --rate 2500000 --erased-fraction 0.02` with 1,024 batches in flight, and `tombline-load verify` beside it for 70 s. It ran once, on a build with the two fixes above, and not on the earlier one.

The cluster stored 141,000 records/s. 22 of 799 reads had no answer within 10 s, none got a 503, and none was wrong. Erasures took 53 s in the median and up to 75 s, so they still miss their minute. With an overload of only 32 s, no read failed and erasures took up to 31 s.

## The filing after a rule change

A stored owner erases its records at the stamp of the tombstone, so a trace that the change has made shared must lose it [first](../bugs/filing-waits-for-its-owner-search.md). That entry rejects three ways around the search. These were compared by reading; none was built.

| Option | Obstacle |
|---|---|
| Accept the filing, append its tombstone later, and hold all reads meanwhile | One slow search would stop every read of a healthy cluster. |
| Hold only the scrubs of earlier shards | Reads would hide the summary of the shared trace, and a release counts only before its erasure. |
| A tombstone that erases by name only, and a second one for owners | Locators, exports and removal counts take an owner for gone at the first stamp. |
| **After a failed search, one release of the subject in all earlier rounds.** A store that removes that owner writes a derived link, which holds the erasure until the trace is decided | The most promising: the owner is still gone at the stamp. Exports write no derived links, and can outlive the stored records. Discovery leaves the rounds of owned records out of its link tombstones. A mistake in either keeps erased records. |

**One node can suffice.** We had listed only a shard without any copy. In random seed 6000236, without regrouping and with a retention of 45 s, one of two storage replicas was down, and a filing got 503 for three minutes. Retention had truncated the other replica (`errTruncated` in `discovery/copy_reader.go`). Each replica expires its rows by itself, so the unread one may still have link rows of those offsets, and the search fails on purpose: `TestPassFailsWhileTheLongerCopyIsUnreadable`. A build that printed the state of the read failed alike in one of three repeats, with offsets 1 to 14 missing from the running copy. Without regrouping, every replica is truncated once the cluster is older than its retention, so this needs no second fault. That test shows the end of the stall when the node returns. The seed ended before its `repair_delay` of 5 minutes, so it does not show whether a replacement ends it too.

`TestFilingIsAcceptedWhileItsOwnerSearchFails` is the expected failure. `TestFilingIsRefusedWhileItsOwnerSearchFails` still checks that nothing is filed without the search.

# An early retry kept a log from returning a partly lost batch

**Found by** an independent tester (a model), [in the simulation](log-omits-the-records-of-other-people.md). It was not shown on real processes.

**Symptom.** A row shard was lost, and a log still had a batch with a drop. Its retry came about 100 ms before the log's return, got a 200 and left out the records with a trace. The log then returned nothing.

**Cause.** A retry cannot tell a lost record from one that an expired link tombstone has dropped, so it omits both. The log has only the records that were accepted. But each retry ended the sequence of returned parts, so that no holder would store its records a second time.

**Fix.** A retry that omits a record stores its rows as the next returned part, and does not end the sequence. Holders and retries take those IDs in the same order, and each reads the parts before its own, so none stores a row twice. A retry without omissions ends the sequence as before, and reuses its scan.

| Option | Verdict |
|---|---|
| 503 until the return has ended | No node knows whether a holder is left: it can be down for days, or be the run of a failed round on any storage node. Not built. |
| Every retry stores a returned part | It would remove the restorations, but those also count the later losses of their rows. Not built. |
| **Only a retry with omissions does** | Chosen. |

**Test.** `retry-before-the-return-of-a-log` failed in 3 of 4 seeds without the fix: the count stayed at the 80 or 81 records of the other shards. Half of its records now name nobody, because a retry [restores those with an identity](lost-retry-omits-another-rider.md) itself. It retries twice before the return and once after it, and requires each record at most once.

**Changed check.** The simulation no longer excuses the records of a batch that was retried within 5 s of the repair.

**Cost.** Each retry of a batch with omissions scans again, and gets 503 while reads fail. One that stores nothing no longer leaves an entry that says so. Every first retry makes one more lookup. No format changes, and the path needs cluster version 3, as returned parts do.

**What is left,** from reading. A batch with two positions, or with a restoration from an earlier loss, still ends its returned parts.

**The retry of an old batch** still omits records that have a trace and no identity, which `retry-of-a-partly-lost-old-trace` shows. The [proof](retry-of-a-partly-lost-batch.md) holds for exactly those. In one history the trace named a rider, who was erased by the stored owner after the link row had expired. In the other it named nobody, and that rider was erased too. The page is lost in both, and nothing on any disk differs, because an erasure keeps no trace of a subject beyond its link tombstones. The same retry must restore the record only in the second.

**Review** by an independent tester (a model), of the scenario and of every exemption in `lost_retries.go`. Accepted: each change makes a check stricter.

| Check | Verdict |
|---|---|
| The scenario | It required more than the surviving records. It still does for those without a subject, and now requires exactly the 127 with one, and equal counts after another retry. It only bounds the former, so it could miss a duplicate among them. |
| `exemptUnreturnedRecords` | It now covers only a salvaged range, and only records that no storage node had and that have no identity. The product omits those by design. |
| `exemptOmittedRecords` | A subset of the earlier exemption. It is looser than the product: the erasure may follow the retry, mentions and identities count together towards 8, and another party's identity does not protect a record. |
| `exemptLateConflicts` | Unchanged. It excuses no batch that is read after its 409. |

None of them permits an erased record or a duplicate. On real processes, a log returned the 20 unnamed records after six concurrent early retries, each once. A [second loss](second-loss-stores-restored-records-twice.md) did store records twice.

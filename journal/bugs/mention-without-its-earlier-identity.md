# A mention erased the trace of another rider

**Found by** an independent tester (a model).

**Symptom.** With default settings and no fault, erasing a rider removed 7 to 14 of 1,800 records of other riders. Each trace had its identity acknowledged before the mention was sent. Twice in 150 pauses of a partition leader, discovery did the same.

**Cause.** A mention links its trace because no identity is there, and four readers concluded that from one read of all partitions. Such a read is no consistent cut.

| Reader | Where it ends in each partition |
|---|---|
| The join of a round | The last cut, up to 2 s apart. It stored the mention as an owner. |
| A pass of discovery | The entry of the erasure. A paused leader logs a mention before that entry, long after another partition has logged the identity behind its own. |
| The owner lookup of an export, the lookup of downloaded traces | The offsets of one flush |

[The same mistake](late-marker-in-a-pass.md) had been fixed for pending markers alone.

**Fix.** Only a read that starts after a mention was logged confirms it. `KeyGroups.MergeLaterRead` merges such a read: the mentions that are new in it count towards 8, and become no owner. For a round, the lookahead is that read, so such a mention is late in the round that takes its link row. The three others read the link rows once more for the traces that a mention would link, from the memory of the leaders, which waits for no cut.

**Tests.** `TestMentionInALookaheadIsNoOwner`, `TestPassReadsTheUncutIdentityThatPrecedesAMention`, `TestExportAndReceiptReadTheUncutIdentityThatPrecedesAMention`.

**Cost.** One call to each partition leader and one more read of link rows, only if a trace has a mention and no identity. An export of such traces needs the partition leaders, and waits for them as for a link shard. The link row of such a trace that spans two rounds stays as long as its window.

**Owners that 0.4.0 has stored.** Their identity came in a later round, so their link rows are retained. The finalization of the upgrade is a rule change, after which each filing releases the vetoed owners of its subjects. That left a gap: a store of 0.4.0 with 1,800 such traces lost 4 records to an erasure before the finalization. A filing now reads the link rows of its subjects until then too, and the same run kept all 1,800 both before and after it. `TestFilingReleasesAVetoedMentionBeforeTheUpgradeIsFinalized`. Until the finalization, a filing therefore gets a 503 while every copy of a link shard is down.

**Why no seed had shown it.** The histories had no mention. With mentions in a quarter of the traces, 0.4.0 still passed 200 seeds: the two batches must fall between the cuts of one round. With pairs of batches that follow each other at once, it failed 1 of 100 seeds, and `TestRegressions/mentions-beside-rounds` in 7 of 8.

One run then showed a limit. Two logs were destroyed with a batch that had an identity and an erased mention. The derived link of that mention had reached the controllers, and erased later records of the trace. No copy of the identity was left, so the checker counted no veto from a batch that a log recovery may have lost. That exemption was [removed later](lost-identity-vetoes-nothing.md#the-checker).

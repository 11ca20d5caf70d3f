# A dropped mention expired before its veto was withdrawn

**Found by** an independent tester (a model), on real processes: 2 of 2 runs, and 3 traces of a random run.

**Symptom.** A trace has a stored login under `enduser.id`, an address, and a mention of the rider in a dropped or rejected record. A `value_pattern` then makes the login nobody. An erasure within `link_horizon` removed the address, and a later one left it, also in exports.

**Cause.** A mention outlives its link row in its record, or as an owner of the other records. A dropped one has no record, and a vetoed one is no owner. So it was gone when the [withdrawal](../decisions/withdrawn-identities.md) of the login would have let it link. The tester's guess, that the backfill should retain it, covers only a rule change within the horizon.

| Option | Verdict |
|---|---|
| Store vetoed mentions as owners | Reads, scrubs and exports remove by owner, so each would need the veto, in every release. Not built. |
| Make it a retained link when its link row expires | It misses a later rule change. An upgrade is a rule change, so the controllers would get every such trace of 13 hours. Not built. |
| **Keep that link row as long as its window** | Chosen. Rows with a marker already stay, so discovery and scrubs handle them. |

**Fix.** The expiry of a link shard keeps each row with a mention beside the identity of another value of its key. A later row that adds a veto or makes the trace shared has a marker, so it stays too. The rule starts with the matcher of cluster version 3, so that all holders keep the same rows. Link rows that have expired before then are gone, and `linked_since` excludes their traces.

**Test.** `TestIdentityOfEarlierRulesVetoesNoDroppedMentionAfterTheHorizon` has the rule change before and after the expiry, and both failed before. Its mention in a later window was expected to fail too, but that link row has a late marker and has always stayed. A true veto, one that follows the mention and a trace that is shared later keep their records.

**Cost.** The link rows of a trace with a vetoed mention take disk space for the retention instead of 13 hours. The erasure of a mentioned subject reads them and appends a link tombstone for each such trace, as it did within the horizon. Neither was measured. The format is unchanged.

**Seeds.** 38 of 40 passed. 9106 (`expired_record` after a recovery of the controllers) fails without this change too. 9134, which loses both storage replicas, fails now and then in three ways. A metric point that a surviving disk has held is absent, also without this change. A whole batch is absent whose 200 came just after `recover`, with a lost position. And once an unnamed record was absent from a trace with a rejected identity and an erased mention in one batch, which was probably lost. That history was not saved, and the cause is unknown. A row that this change keeps always has the veto of its mention, and the test has that trace without the loss.

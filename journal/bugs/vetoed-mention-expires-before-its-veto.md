# A dropped mention expired before its veto was withdrawn

**Found by** an independent tester (a model), on real processes: 2 of 2 runs, and 3 traces of a random run. It is open: its fix, commit 6a2f7c60, [was reverted](#the-revert).

**Symptom.** A trace has a stored login under `enduser.id`, an address, and a mention of the rider in a dropped or rejected record. A `value_pattern` then makes the login nobody. An erasure within `link_horizon` removed the address, and a later one left it, also in exports.

**Cause.** A mention outlives its link row in its record, or as an owner of the other records. A dropped one has no record, and a vetoed one is no owner. So it was gone when the [withdrawal](../decisions/withdrawn-identities.md) of the login would have let it link. The tester's guess, that the backfill should retain it, covers only a rule change within the horizon.

| Option | Verdict |
|---|---|
| Store vetoed mentions as owners | Reads, scrubs and exports remove by owner, so each would need the veto, in every release. Not built. |
| Make it a retained link when its link row expires | It misses a later rule change. An upgrade is a rule change, so the controllers would get every such trace of 13 hours. Not built. |
| Keep that link row as long as its window | Built and reverted. Rows with a marker already stay, so discovery and scrubs handle them. |

**The reverted fix.** The expiry of a link shard keeps each row with a mention beside the identity of another value of its key. A later row that adds a veto or makes the trace shared has a marker, so it stays too. The rule starts with the matcher of cluster version 3, so that all holders keep the same rows. Link rows that have expired before then are gone, and `linked_since` excludes their traces.

**Test.** `TestIdentityOfEarlierRulesVetoesNoDroppedMentionAfterTheHorizon` has the rule change before and after the expiry, and both failed before. Its mention in a later window was expected to fail too, but that link row has a late marker and has always stayed. A true veto, one that follows the mention and a trace that is shared later keep their records.

**Cost.** The link rows of a trace with a vetoed mention take disk space for the retention instead of 13 hours. The erasure of a mentioned subject reads them and appends a link tombstone for each such trace, as it did within the horizon. Neither was measured. The format is unchanged.

**Seeds.** 38 of 40 passed. 9106 (`expired_record` after a recovery of the controllers) fails without this change too: [the check was wrong](retry-of-a-lost-batch-starts-a-new-retention.md). 9134 has [its own entry](run-of-lost-storage.md).

## The revert

An independent tester (a model) compared both builds on real processes. The fix worked, and erased no other person's record: 48 traces with true, later, dropped and erased vetoes, a lost disk, a key merge and an export. But the kept row has every identifier of its trace, and an erasure removes only those that it names. A rider was erased by `user.id`, and `tombline inspect` then looked for their email address, without a fault or a rule change:

| Trace | Erasure | Digest of the email address after the link horizon, without the fix | With it |
|---|---|---|---|
| No mention | Within or after the horizon | gone | gone |
| Mentions another user | Within the horizon | gone | gone |
| Mentions another user | After the horizon | gone | stays in both link shards |

So plain use kept a digest of an erased person for the retention, to repair a case that needs a dropped mention, a later rule and a late erasure. The scenario `other-identifier-beside-a-vetoed-mention` fails with the fix. A row with only the mention and the identities of its key would avoid that, but the other keys can share the trace or keep its records. That was not built.

Bytes on all disks after the expiry of the links, one run each:

| Traffic | Link shards without the fix | With it | All shards without | With it |
|---|---|---|---|---|
| `tombline-load services`, 86,500 and 91,500 records | 282 kB | 295 kB | 8.54 MB | 9.03 MB |
| 5,000 traces of 8 logs, each with a vetoed mention | 27 kB | 650 kB | 4.08 MB | 4.71 MB |

The first costs nothing per record. The second costs 125 bytes a trace, or 15%. `TestIdentityOfEarlierRulesVetoesNoDroppedMentionAfterTheHorizon` is now an expected failure, and keeps its other checks.

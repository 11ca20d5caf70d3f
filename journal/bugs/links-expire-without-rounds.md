# Without rounds, an export outlived the links of its rows

**Found by** a review of the code, as the sibling of [the same bug with rounds](export-outlives-its-links.md). The scenario `exports-beside-retention-without-rounds` then showed it.

**Symptom.** With `regroup_interval: 0s` and a retention below 24 hours, a ready export kept the linked records of a rider after `completed`. The root span had arrived after the export was read, and had then expired. Rounds that fail for a whole retention have the same effect.

**Cause.** A storage replica expires its segments by itself, and a segment holds records and link rows together. No pin of the layout reaches it.

**Fix.** Before a replica expires offsets above the frontier, it asks the catalog who needs their links. That is each export of spans or logs that is older than those segments, or that has read regrouped rows. The replica fails those exports, waits until their files are gone, and has the leader look up the traces of their downloads. An export also fails if a row has expired by the time its owners are looked up, because the link row may have gone with it.

| Other option | Why not |
|---|---|
| Keep the segments for the export | Records would stay for 37 hours, whatever the retention |
| The holder ends the export by its own clock | It can acknowledge an erasure just before, and discovery can run just after the expiry |
| Publish a hold in the layout | A node that returns can learn the uptime before the layout |
| Trust the periodic lookups of downloads | An outage delays them, and they miss records that are not cut yet |

**Tests.** `TestRegressions/exports-beside-retention-without-rounds` fails without the fix. `TestOwnersAreNotResolvedForARowThatHasExpired`.

**Cost.** Nothing while rounds run. Without them, an export lives for at most `retention`, each expiry takes a call to the controllers, and a holder that is down delays it until the node returns or is attested. A catalog entry has the field `oldest_link_arrival`.

# A derived link had one copy

**Found by** the independent check of the core. The damaged file and the spill were known issues.

**Symptom.** An alias makes a stored record name an erased rider. The partition leader then loses its disk, is drained, or has a damaged `derived-links-N`. The backfill ends, and the linked records stay. Without an alias, they stayed if a link page was damaged in all three spills.

**Cause.** The leader removes the naming record while it builds the segment, and all other copies take that segment. So its file was the only evidence. A spill derived no link without a rule change, because the link would have held its watermark while storage is down.

| Option | Result |
|---|---|
| Mirror the file, and keep a replica until its links are settled | Not built. It does not survive the loss of the disk |
| Send the links with each transfer and slice | Not built. It changes two stream formats |
| Deposit them in the control log before the removal | Built. The leader settles a deposit with the same code, and completes nothing beyond its limit until then |

**Fix.** After a rule change, each set deposits the links that no link shard should have. Before one, only spills do, and leave them to the leader, so they still acknowledge without storage.

**Cost.** Two control commands for each such group, and one more file and whole rows in a scrub of a spill. When the controllers fail, a store waits up to 3 s once. An independent check erased 40,000 traces under an alias in 7.4 s instead of 3.1 s, on a loaded machine and together with other changes.

**Tests.** The scenarios `disk-with-a-derived-link`, `damaged-derived-link` and `damaged-link-pages-of-spills` fail without the fix. The reproduction passes with a lost disk and with a drain.

**Open.** A node that reaches no controller keeps only its file until it does. Waiting instead would stop segment builds, and so ingest. `TestDerivedLinksSurviveDamageWithoutControllers` is an expected failure.

A store that finds such a file damaged reports it before it acknowledges, and later receipts have `links_lost_at` (`TestReceiptStatesALossOfDerivedLinks`). After a restart it cannot know whether the file was deposited, so it reports that one too.

# A salvage lost the links of intact records

## How it showed

The simulation found it in 1 of 108 runs of `several-damaged-files-and-a-lost-disk`: after `recover` had given up a page, an erasure left linked records. The check was then relaxed for all accepted damage, and the [review of the changed checks](../measurements/review-of-changed-checks.md) took it up.

## Cause

A salvage kept the readable rows only. A lost page of link rows took the links of records that were intact, so discovery found none of their traces, and no round counted their values.

## Fix

A salvage of a partition's segment that loses a row adds a link row for each readable record that names a subject. A repeated link row has no effect. That costs a second read of the segment and up to one link row for each naming record, only after accepted damage.

## What remains

Some links have no record to derive them from: those of dropped records and of lost ones. A record that is already erased gives none either. Its discovery may have ended, and then nothing would remove the digest of its subject. A pending marker in its place would not count among the 9 values of a shared trace. `links_lost_at` of the receipt states these losses, as it does for a lost link shard, and the simulation keeps its exemption for them.

Without that exemption, 1 of 400 seeds of the scenario fails: a rider was erased after the damage and before `recover`, and two spans of a trace stayed. A fix has to keep the naming record, or its link, from the damage on: a scrub does not wait for a damaged page that it does not need. [Derived links](erasure-before-link-recovery.md) do that now.

## Tests

`TestSalvageDerivesLostLinkRows` fails without the fix. `TestSalvageKeepsTheLinksOfDroppedRecords` is the expected failure of what remains.

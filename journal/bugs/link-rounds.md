# Exports lacked records that queries returned

## How it showed

An independent tester of the core found it. A trace had records without a rider, and named one over a link horizon later. After the erasure a count had the 500 old records, and a new export none. Once the link tombstone had expired, exports had them again.

## Cause

The rounds of a link tombstone were designed as a hint, and [applying it to any other row of its trace](../decisions/whole-traces.md#discovery) as correct too. Each outcome is allowed, but not both for one record. Sweeps and queries looked only in those rounds. Exports checked every row. So did a rewrite, a salvage, and a sweep that also had a tombstone for those rounds, each of which could remove the records from one copy alone. The tester suspected the first two from reading, and the test shows the rewrite and the sweep.

## Options

| Option | Result |
|---|---|
| Every tombstone covers all rounds | A burst that overflows the list of traces would scan the whole retention. Not built. |
| Discovery looks the trace up in all row shards, so the rounds are exact | About 180,000 shards at day 30 on the path of a waiting batch, and any unreadable one would stop reads. Not built. |
| **The rounds are part of the meaning** | Built. |

## Fix

A store checks the rows of a shard with a view that is limited to the rounds of their file, on every path. An export leaves the link tombstones that precede its scan to the stores, and keeps that sequence in its manifest as `read_sequence`.

## What remains

The rows of an export do not carry their rounds. An export that *precedes* the link tombstone therefore loses all unprotected rows of the trace, also those beyond the horizon, which the cluster keeps. The rules allow their removal, and they never return to that export.

## Cost

One field in the manifest of an export.

## Tests

`TestLinkTombstoneLeavesOtherRoundsHoweverTheirRowsAreMet` and `TestExportKeepsWhatItsScanHasLeftOfAnErasedTrace`.

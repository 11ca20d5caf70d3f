# A count returned a late-linked record

An independent tester (a model) sent child spans, then their roots with an erased rider, and read each trace after the 200 of its root. On 71 processes during an upgrade from 0.4.0, one of 11,820 reads was a count of 1 with an `eq` filter on `trace_id`, which breaks I14. The first suspects were [the new routes of late links](../decisions/routes-of-late-links.md) and the mixed releases. Neither matters: 0.4.0 has the bug, on 11 nodes.

## Cause

1. A count that is a lookup runs first under the tombstones that the node has, and keeps that result.
2. The node takes the provisional entries, which include the trace, and its tombstones, which are unchanged.
3. The link tombstone arrives while the probe for provisional rows waits for a worker.
4. `Snapshot.PlanTraces` masks with the newest tombstones of the node, so the probe finds no row.
5. The count returns the result of step 1.

No fault is needed, and a busy storage node lengthens step 3. A search compares the rows of its own result, and other reads run only after their probe. The entry on [another count](count-of-an-erased-record.md) says that reading had ruled out such a probe; that holds only for counts that are no lookup.

## Fix

After a probe without a row, any read but a search takes the newest tombstones, and runs again if they have changed. A search must keep its result, because another run could return rows that it has not compared.

`TestLookupCountsNoRowWhoseLinkTombstoneArrivesBetweenTwoTurns` failed before. On 11 processes, with two to four such clusters on the same four cores, each count began up to 250 ms after its 200:

| Build | Other load | Counts of 1, of the acknowledged roots |
|---|---|---|
| 0.4.0 | Three regular expression scans | 6 of 3,745 |
| Before | The same | 11 of 3,609; 133 of 5,914 |
| Before | Only the other clusters | 6 of 7,356 |
| After | Three regular expression scans | 0 of 5,791; 0 of 5,584 |

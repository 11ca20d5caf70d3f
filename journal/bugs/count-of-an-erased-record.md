# A count included an erased record

In one of 16 fault runs, at 365c7cdc, a count by second that began 0.64 s after the 202 of an erasure gave 5 instead of 4. It was right 10 s later, and searches and disks were clean. `verify` called it a linked record; by elimination it was one that names the rider.

The run had nine destroyed disks, and a drain seconds before that count, so the first suspects were substitutes, repaired copies and the locator. Another guess was that the probe for provisional traces masks with newer tombstones than the count after it. Reading ruled that one out.

## Cause

Reads share the mask of a page, and a count caches its summary of the erased rows there ([the design](reads-during-a-burst.md)).

1. A mask edits a row, for example removes an erased owner from one that names someone else. No row of that page is then cached as kept.
2. A count stores its summary.
3. Another rider of the page is erased. A search examines only its own rows, finds no change, and stores the summary again under the new sequence.
4. The next count trusts it, until the sweep.

No fault is needed. The randomized test of masks had no row with an owner, and a review by reading had found the mechanism sound. No release has it.

## Fix

A summary is carried over only if every row of the page has a result. `TestSearchOfAnEditedPageHidesNoErasureFromALaterCount` failed before. It explains each symptom, but the state of that page in the fault run was not recorded, so a second cause is not excluded.

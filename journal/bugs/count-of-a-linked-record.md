# A count with one record too many

Open. `tombline-load verify` reported it once, at 365c7cdc:

```
linked_record: histogram from 2m32.493s to 2m32.532s: bucket of 1 s has count 5, expected 4 to 4
```

The count covered all log records. The checker infers the rule: that bucket has a linked record that the read must not count. No other of its 507 histograms, no search and no audit of a disk showed such a record.

The cluster had 3 collectors and 8 storage nodes, rounds every 3 s, windows of 45 s and lowered thresholds, so that delegates, overlapping rounds and locators were in use. In 200 s it met 9 destroyed storage disks, 5 power losses, 5 full disks and a drain. The drain and one destruction were within seconds of that count. A similar run with 4 storage nodes was clean, as were two with few or no destroyed disks.

| Guess | Result |
|---|---|
| The probe for provisional traces masks with newer tombstones than the count after it | Wrong, by reading: both plan through `Snapshot.PlanTraces`, which takes the newest. |
| A cached mask lowers the count index by too little | Not checked |
| A substitute or a repaired copy serves a run with a stamp that it has not reached | Not checked |
| The probe misses a provisional trace through the locator | Not checked |
| A row was read twice, and is no linked record | Not checked |

# A late link erased a shared trace during a rule change

## How it showed

The simulation found it: seed 418 failed in 5 of 16 runs with `missing_record`. A span without a rider was gone from a trace that had named 9 riders before it. No fault is needed.

## Cause

The search for a [late link](../decisions/late-links.md) flushes a partition only if its open range names one of the traces. The leader took that list from the rows that it keeps for the next segment. A batch that arrives between a rule change and its entry in the log is not among those, because its link rows follow the rules of the log. The flush answered with the last cut, the search saw none of the 9 values, and its tombstone was not shared. In the seed, the marker came from a retry of the batch with the 9 values, one of which had been erased meanwhile.

**Wrong guesses.** The seed also recovered the controllers and a partition, and those were blamed first. Its history shows the span missing 70 s earlier. Then 32 runs on a later commit passed, only because a new operation had changed what the seed draws.

## Fix

Each batch with rows is unlisted from its proposal until its traces are in the list. A range that has applied an unlisted batch is cut by every flush. That also covers a retry which is answered before the first attempt has listed its traces.

It costs one early cut if a late link arrives during a rule change.

## Test

`TestRegressions/shared-trace-during-rule-change` failed in 8 of 8 seeds without the fix. With the fix applied to the commit on which it had failed, seed 418 passed 32 of 32 runs.

# A query lacked the batches that only storage kept through a log recovery

## How it showed

The simulation found it once, in seed 1269, after its exemptions were narrowed. A log was recovered from a replica at offset 28, while a storage replica had offset 40. A count that ended 60 ms after the election lacked the batch at offset 40, and the next one had it.

## Cause

While no storage replica is current, a query reads the spill of the leader, and storage only below the start of that spill. The spill of a recovered log claims offsets whose batches it never had. The leader also called it current, and answered a flush, before the cut that starts the new offsets. Discovery already read storage below a recovery; queries and exports did not.

The seed did not fail again in 32 runs, so the cause comes from its log and the code. It does not show which of the two paths the count took.

## Fix

A read of the spill starts at the last recovery, so a storage replica that has passed it supplies the rest. The spill is not current, and a flush does not return, before the first cut after a recovery.

**Cost.** After a log recovery, a query answers 503 until one storage replica has passed it. With `allow_partial` it lacks the earlier rows of that partition meanwhile, and names it.

## Tests

`TestSpillDoesNotReplaceStorageBeforeALogRecovery` and `TestSpillOfRecoveredLogIsNotCurrentBeforeItsFirstCut`. Both fail without the fix.

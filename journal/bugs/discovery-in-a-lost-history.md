# Discovery could read the link rows of a lost history

Found by the disk audit of the simulation, in 2 of 172 runs of a [rollback across elections](elections-after-a-rollback.md).

## How it showed

An erasure completed while a storage replica of the new history had two link rows of its subject. The other replica had returned with the lost history, and the partition had then had no leader for 2 s.

## Cause

This is inferred from the code and the timing, and was not traced in a failing run. A replica that no leader has compared yet asks one before a read, and serves the read if none answers. Discovery ignored that such a snapshot is not current, so it could take the rows of the lost history for those of the log at the same offsets.

## Fix

Discovery gets no snapshot from such a replica unless a leader answers, and reads another copy or repeats the pass.

## Cost

One more poll for each read of discovery between the start of a replica and its first answered poll.

## Test

`TestHistoryComparisonFailsWithoutALeader` covers the comparison. No test forces the race in a cluster.

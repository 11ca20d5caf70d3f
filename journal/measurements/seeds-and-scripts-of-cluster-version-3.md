# The seeds and scripts after the last fixes

All ran once, on one 32-core machine with a load average of 50 to 90. A failed seed was repeated only to find its cause.

| Commit | New seeds | Failed |
|---|--:|---|
| 7891174c | 1,000 | 10: four retries that omitted records, three batches that `recover` missed, [a moving slot](../bugs/slots-move-on-from-a-lost-log.md), a refused filing and an error of the check |
| 0c7ffc67 | 700 | 2: [a slow disk](../bugs/slow-disk-shortens-the-retention.md) and [a lost disk before a promotion](../bugs/disk-lost-before-a-promotion.md) |
| 2467fa59 | 2,000 | 3: [a refused attempt](../bugs/refused-attempt-links-its-traces.md) with [an export](../bugs/export-across-a-log-recovery.md), [a lost segment](../bugs/lost-segment-beside-a-log-copy.md) and [a read barrier](../bugs/stopped-collector-holds-a-read-barrier.md) |

Each batch of seeds still found new bugs, nearly all after a lost disk. Only that of the export was fixed after the last batch.

The scripts of earlier finds ran against 0e8c62f2, whose product code is that of 2467fa59.

| Scripts | Hold | Controls that hold |
|---|---|---|
| The finds at 0.4.0 | 122 of 122 | 122 of 122 |
| Those at its limits | 5 of 5 | 5 of 5 |
| Earlier finds | 174 of 177 | Not finished for this entry |

| Script that did not hold | Cause |
|---|---|
| A tombstone of 0.1.0 on `service.name` | It is [permanent](../bugs/old-tombstone-on-service-name.md). |
| Reads during a burst of erasures | No read failed, but the slowest took 1.44 s against its limit of 1 s. |
| An erasure without the ledger | Its harness waits for a count, which is now a 503. A model that did not write that change confirmed that a copy without the count holds, and still finds the bug at 7554404. |

# A node with a full disk ignored SIGTERM

**Found by** a review of the manual's caveats, and reproduced by the independent check of durability.

**Symptom.** A node that had started on a full disk still ran 45 s after SIGTERM.

**Cause.** Pebble takes a failed write to its log or manifest as fatal, so those writes wait for space. Neither the open nor the close of the database returns meanwhile.

**Fix.** A stop, or a restart within the process, that has not finished after 25 s ends the process with exit code 1. That equals a kill, which every stored format allows for.

**Rejected.** Returning the error to Pebble at shutdown: it panics on some paths, and a stalled disk would still block the stop.

**Test.** `TestStopThatWaitsForTheDiskFailsTheNode`.

**Cost.** Such a stop takes 25 s, and the next start replays the logs.

# A slow download ended at its first reset

**Found by** the independent check of clients.

**Symptom.** A part had downloaded for 125 s when an erasure reset its connection. The command failed with `unexpected EOF`, and left an incomplete file with rows of that rider.

**Cause.** Only a whole part counted as progress, so the transfer itself used up the 2 minutes for which an outage is retried.

**Fix.** Bytes that stay in the file count too. Those of a wrong checksum do not, or such a part would be fetched for ever. The case then ended with only the replacement.

**Cost.** The command keeps trying for as long as a part grows.

**Test.** `TestReceivedBytesOfAPartAreNoOutage`.

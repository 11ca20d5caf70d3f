# A slow refusal, a false warning, and a drained pod that joined again

**Found by** earlier measurements and reviews.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A controller whose binary is too old took 30 s to exit | It waited for a quorum of witnesses, although each had refused its release | It exits once all others refuse it | `TestClusterVersionRisesOnlyWhenEveryNodeSupportsIt` |
| The nodes of `tombline dev` warned that they could not mark the secret | They renamed one temporary file | Each writes a file of its own | `TestSecretMarkerIsWrittenThroughAFileOfEachNode` |
| A pod that was killed after its wipe joined as a new node | The decommission marker was written after the removal of the identity | It is written before | `TestDecommissionMarkerPrecedesTheRemovalOfTheIdentity` |

**What remains.** The binaries of 0.4.0 and earlier still take 30 s. So does a refused controller while another is down: one refusal can come from a node of another cluster at that address.

**Cost.** A kill just after the marker leaves an identity without data. If the marker is then removed, the node finishes its decommission and writes it again.

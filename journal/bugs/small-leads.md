# Six small faults among the leads of 0.4.0

**Found by** independent testers (models): the GOAWAY with grpc-js, the failed rounds in a failover, and the others by reading. [All leads](../measurements/leads-of-0.4.0.md).

| Symptom | Cause | Fix | Cost and limits | Test |
|---|---|---|---|---|
| A segment that another program deleted counted as a copy until the next start | Its descriptor kept it readable | The verification also looks its name up, and reports it as damaged | One `stat` for each verification. It takes up to a pass, as other damage does. | `TestVerificationFindsASegmentThatWasDeletedWhileOpen` |
| A pod at its CPU limit reported idle cores, and other pods as its load | `/proc/stat` ignores cgroups | With a quota below its cores, a node reports the use of that quota | Three small reads for each sample. Only the node's own cgroup of version 2 counts. Tested with mock files, on no real cgroup. | `TestCPUTimesOfAThrottledCgroupAreThoseOfItsQuota` |
| A failed round was only counted, unless several failed in a row | The line had the level `debug` | It has `info` | One line for each attempt | The fault test of rounds in `round_test.go` |
| 4 of 307 large calls of grpc-js got `UNAVAILABLE` at `max_connection_age` | The only GOAWAY refused the streams that were on their way | A first GOAWAY refuses none. The second follows the response to a ping, or 5 s. A shutdown and an idle connection still send one. | A connection lasts a round trip longer. grpc-js was not run again. | `TestStreamThatCrossesTheGoAwayOfAnOldConnectionIsServed` |
| Any public CA could vouch for the URL of a machine check despite `SSL_CERT_FILE` | Go adds that file to the directories of the system | The check trusts only the file | A handshake for each check | `TestCertificateFileReplacesTheRootsOfTheSystem` |
| The version of each image ended in `+dirty` | The build context has `.git` but omits most tracked files | The Dockerfile marks those as `skip-worktree` | The test runs that step with git. No image was built. | `TestBuildContextOfTheImageIsDirtyOnlyAfterAChange` |

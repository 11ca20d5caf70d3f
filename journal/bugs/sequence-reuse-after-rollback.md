# Rolled-back controllers issued a sequence twice

**Found by** the manual, which stated it as a limit, and reproduced by the independent check of the operator's tools.

**Symptom.** All controllers returned to snapshots while the data nodes were paused. A new erasure took the sequence of a lost one. The nodes had acknowledged that sequence long ago, so it completed without its tombstone.

**Cause.** The controllers waited 4 heartbeat intervals for the sequences of the nodes, and took silence for agreement. A successor of the first leader did not wait at all.

**Fix.** A controller that leads before it has joined commits `may_be_rolled_back`, so every successor knows. The flag ends when all nodes have reported. If a sequence is needed earlier, the ledger first skips to the Unix time in microseconds and records the gap as unconfirmed. Nodes offer their entries whenever they pass a gap. An entry in an unconfirmed gap proves the rollback, and starts the usual recovery.

| Option | Verdict |
|---|---|
| Wait for every node | One dead node would stop all filing after a restart of the controllers. |
| The gap of a recovery on each timeout | Its rule change starts a backfill of all data, after every such restart of a large cluster. |
| An unconfirmed gap, only when a sequence is needed | Chosen. The rule change follows only a proven rollback. |

**Test.** `TestRolledBackControllerReusesNoSequenceOfSilentNodes`, with and without a rollback.

**Cost.** After a restart of all controllers with a silent node, sequences jump to about 1.8 × 10¹⁵, and `e/gaps` gains an entry. Two optional fields in the control group.

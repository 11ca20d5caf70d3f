# `safe-to-stop` approved an outage

**Found by** an independent tester (a model).

**Symptom.** It approved a node while another was cut off from a third, had restarted behind a stale address, or was below its disk reserve. After the stop, batches got a 503.

**Cause.** A heartbeat counted as proof that a node can vote and take batches.

**Fix.** Both ends of a stalled link count as absent. A voter counts only if its leader reports it as caught up, and a log replica only if its node has space and can write. The response names those nodes.

**Tests.** `TestLogQuorumNeedsReplicasThatAreCaughtUpAndTakeBatches`, and the refusals that the scenarios `partial-*` require.

**Cost.** A rolling restart waits until the previous node has caught up.

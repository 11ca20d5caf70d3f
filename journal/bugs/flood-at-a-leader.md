# A flood of one token at a leader refuses other tokens

**Found by** the independent check under stress.

**Symptom.** Beside 2,048 batches in flight of one token, a token with five small batches a second had 64 to 72 of 150 refused with 503. Nothing is lost, since senders retry.

**Cause.** Only the queue of the receiving node knows tokens. The forwarder's limit, the leader's admission and the memory budget refuse whoever comes next.

**Fix.** A hash of the token's name travels with the batch. The forwarder also keeps a limit for each token, within which 32 batches may exceed that of the partition, and a refused token shares no group call with others. The leader's node counts the bytes of each token over 5 to 10 s. One below half of an equal share has its own 32 waiters, and waits 4 s instead of 0.5 s.

**Failed attempt.** With only the forwarder's part, the reproduction had 5 of 150 refused, against 17 just before and a limit of 4.

**Tests.** `TestFloodAtALeaderSparesAnotherCaller`, `TestLightCallerOutlastsAFloodAtItsLeader`.

**Cost.** 4 bytes in each append request, and a mutex and two map updates at the leader. Throughput was not measured.

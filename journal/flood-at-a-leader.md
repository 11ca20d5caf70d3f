# A flood of one token at a leader refuses other tokens

**Found by** the independent check under stress (`flood_refuses_other_token`).

**Symptom.** Beside 2,048 batches in flight of one token, a token with five small batches a second had 64 to 72 of 150 refused with 503. Nothing is lost, since senders retry.

**Cause.** Only the queue of the receiving node knows tokens. The forwarder's limit, the leader's admission and the memory budget refuse whoever comes next.

**Open.** No fix has been tried. A limit for each token at the forwarder is not enough, because the leader's 32 waiters are shared too: the token has to travel with the batch.

**Test.** `TestFloodAtALeaderSparesAnotherCaller` is an expected failure.

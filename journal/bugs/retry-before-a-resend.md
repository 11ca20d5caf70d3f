# A retry before the resend of its batch gets a new answer (open)

**Found by** [the review of changed checks](../measurements/review-of-changed-checks.md).

**How it shows.** After a restore that no node witnesses, the only holder of a batch is down. A retry is answered like a new batch, with another position. The records are still stored once.

**Why no fix is possible.** The restored and the lagging replica have the same bytes as in a second history, in which the old leader failed before the batch arrived and nothing was restored. There the request is new, and the promise that ingest survives one failed node requires a 200 that is no replay. The two cannot act differently in the first history, and no running node knows the first position.

**Test.** The expected failure `known-issue-retry-before-a-resend` showed it in 4 of 4 seeds. It also requires one copy, and the second answer from then on.

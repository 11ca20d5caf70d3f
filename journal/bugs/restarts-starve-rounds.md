# Frequent restarts of storage nodes starved the rounds

**Found by** fault tests at peak load, and reproduced by the independent check of overload.

**Symptom.** With one of nine slow storage nodes killed every 7 s, rounds regrouped about a quarter of the arriving rows. No record was lost, and the rows stayed queryable and erasable in the storage replicas.

**Cause.** We first blamed only that one failure discards the whole attempt. A log of every attempt showed two more:

- Each restart failed two attempts, because the second still had the dead node as a holder. Two failures exclude a node for 2 minutes, so after a minute two of the nine nodes did all the work.
- Each commit doubled the next round, which then never fitted before the next restart.

**Fix.** A node that has failed an attempt is left out of the next ones for as long as it does not answer their first call. Rounds do not grow for 12 s after the failure of a node.

| Change | Share of 21 million rows |
|---|--:|
| None, three runs of that check | 24 to 29% |
| Rounds halve with each failure, down to 1/128 of their limit. Rejected. | 11%, twice |
| A silent node is left out | 47% |
| That, and no growth after a failure | 62 and 60% |

The rejected change rested on a wrong guess. A round of 10,000 rows took 2 to 5 s, about as long as one of 600,000, probably for its lookahead. Its window also had one shard, so one node built every run.

**Tests.** `TestRestartFailsOneAttemptAndLeavesNoSuspect`, `TestRoundsDoNotGrowDirectlyAfterANodeFailure`.

**Cost.** After a single failure, rounds stay at half their size for 12 s.

**A second attempt, rejected.** With a restart every 3 s, and every 2 s, no round committed in 120 s. The attempt shrank rounds down to 1/512 of their limit, but only after three different nodes had failed without a commit, and retried without a backoff. At 3 s, 23 rounds then committed, with 2% of the arriving rows. A round of 8,000 rows still took 2 s, and each adds a run to every shard. That would report progress without making any.

**Open.** If the restarts are closer together than a round of an eighth of the limit lasts, 4 s on those nodes, no round commits until they end. A fix has to repeat only the failed node's part of an attempt, which changes invariant I12, and was not built. [A later entry](../decisions/round-tasks.md#restarts) builds it for the second half of a round.

At c7cbd92 the reproduction failed once, beside 16 simulations and five other scripts: rounds regrouped 45% of the rows, and it requires half.

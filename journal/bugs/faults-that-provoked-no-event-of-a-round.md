# The faults of `slow-and-lost-tasks` did not always provoke their events

**Found by** repeated runs of the simulation. The scenario failed 7 of 23 times with "no round has had the events". It was a bug of the test: no run lost a record or missed an erasure. Temporary logs of each event showed the causes.

| Missing event | Cause | Fix |
|---|---|---|
| `substitution`, 6 of the 7 | A source lost power for 4 s at the start of a collect. The round waited for its slices until it had restarted, and it then needed no substitute. | Each stopped node stays down for 10 s. |
| `source_replaced` and `join_repeated`, 1 of the 7 | The kill hit an exchange that overlapped with the collect of its predecessor. That omitted the node and cancelled the exchange, which started again without it. | Each stop waits for a pause between rounds. |
| `overlap`, once in other runs | Not reproduced. The build was held while replicas still moved to the added nodes. A variant that always does so missed `duplicated` in 2 of 160 runs: the round had omitted a source, and then did not end for 45 s. By reading, no other node could build the held task. | The first hold waits for the moves. |

The scenario requires the same events of one fault each, within the same 45 s.

**Left open.** A round with a stuck build that no other node can take waited for its timeout of one minute. That was [fixed later](stuck-build-without-a-second-node.md).

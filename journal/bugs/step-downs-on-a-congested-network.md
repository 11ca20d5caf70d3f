# Leaders step down while every uplink is overloaded

Open.

**Found by** an independent tester (a model).

**Symptom.** Six nodes on one machine, each with an uplink of 2 Mbit/s and a queue of 200 ms, were offered 15,000 records a second (about 18 Mbit/s before replication) for 70 s. Both releases failed 97% of the attempts to send, and neither lost a record. The health can also name a broken link.

| Build | Step-downs for stalled links | Partition leaderships after the first six | Ack p50, p99 |
|---|---|---|---|
| 0.4.0 | None | 4 | 31 s, 79 s |
| With [stalled links](../decisions/stalled-links.md) | 11, and 16 in a second run | 12 | 32 s, 80 s |
| The same at 4 Mbit/s and 20,000 records a second | 0 | 5, and 10 with 0.4.0 | 50 s, 94 s; 38 s, 94 s with 0.4.0 |

**Cause.** Appends and checks fail for tens of seconds, while heartbeats pass. A queue that is limited in bytes probably drops large packets first, so a leader sees what it would behind an MTU black hole. It cannot see that the other replicas have the same trouble.

**Failed attempt.** A stalled link counted only if its follower had left no gap above 600 ms for 6 s, or after 30 s without a commit. We had guessed that congestion delays heartbeats too. Two runs still had 10 step-downs each, so the change was not kept.

**Not tried.** Followers could state in their heartbeat responses whether their own links are stalled, which needs a new field.

**Test.** `TestLeaderStaysWhileEveryLinkIsCongested` is an expected failure.

# Refused batches kept a leader overloaded

**Found by** [the runs at 70% of the peak rate](recovery-under-load.md), on 58 nodes.

**Symptom.** After a storage stall and collector crashes, about 500 attempts a second were refused until the load ended.

**Wrong guess.** That a collector with two leaderships was the cause. In a second run, every collector led one partition from 20 s after the fault on.

**Cause.** A retry can go only to its own partition, so the senders' backlog collects on the slowest leader. After a refusal, each forwarder allowed another batch every 250 ms, and the leader has to receive a body to refuse it. That load grows with the cluster. The leader received four times the bytes of the others, and stored less than its share, so the backlog never drained.

**Fix.** Each refusal after a whole interval doubles it, up to 4 s. Each stored batch halves it. The refusals of one burst leave it at 250 ms.

One partition with 8% of a core for each replica, 36 forwarders and 2,048 batches in flight, alternately for 80 s:

| | Before | After |
|---|---|---|
| Stored records/s | 13,867; 12,539; 10,006 | 14,983; 16,822; 15,835 |
| Bytes that the replicas received for a stored record; 160 to 195 without overload | 464, 489, 550 | 360, 311, 315 |

On the 58 nodes, refusals outlasted the load in three runs without the fix, and ended after about 3 minutes in two with it.

**Not built.** Credits from the leader, with which no body would be sent in vain. That needs a new call.

**Test.** `TestForwarderBacksOffWhileItsLeaderStaysOverloaded`: 160 batches in 40 s before, and 10 after.

**Cost.** After a long overload, a node can refuse the batches of that partition for up to 4 s more.

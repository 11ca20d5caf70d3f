# Evidence that a running node cannot do its work

**Problem.** A node counted as healthy while its heartbeats arrived. Independent testers (models) showed eight single faults that lasted as long as the fault, mostly with a health of `safe`: one cut link, one-way firewall rules in three directions, lost large packets, and a disk whose writes do not return. Each earlier fix had added a probe for one more pair of roles.

**Constraint.** Rules that moved leaderships for load had made overload worse on 500 machines. The new rule must move nothing in a cluster that is only busy.

## Links

| Option | Outcome |
|---|---|
| A probe from storage to collectors, one between log replicas, one from the controller | Not built. Every further pair needs another, and a small probe passes a path that loses large packets |
| Each role reports its own lack of progress: appends, polls, searches | Not built. It needs a timeout for each role, and cannot tell a cut from a saturated peer, whose work must stay |
| Remember a failure for a hold time | Not built. The evidence ends when the work has moved, so the leadership would return to the broken link after each hold time, and `health` would alternate |
| **The transport records the failures of real connections, and checks only those links until they work** | One mechanism for every pair of roles and both directions. A healthy cluster sends no extra byte |

A link is *stalled* after a failed dial or 5 s without a response to a ping. A saturated node still responds to pings, and a slow link carries pongs. The check uses a new connection and 16 KiB each way, because a firewall spares established connections and an MTU black hole spares small packets.

The controller leader counts it as *broken* only if a check failed while the peer sent every heartbeat. So a node that is killed, paused, restarting or too busy for its heartbeats breaks no link, and the rules for down nodes stay as they were. `safe-to-stop` does not wait for that confirmation: its errors cost an outage in one direction and a retry in the other.

A link to a node without a replica of the partition counts only if that node has no more broken links than the leader. Otherwise one query node behind a wrong firewall rule would move every leadership twice.

## Raft

| Option | Outcome |
|---|---|
| Send heartbeats on the connection of the appends | Rejected earlier: one large entry then causes an election |
| Step down after some seconds without a commit | Not built. Followers with a full disk or a backlog refuse entries, and each election would add unknown outcomes |
| Step down without a commit, if the links to a quorum are stalled | Built first. The simulation showed a controller leader that kept committing small entries over an old connection, while every call to it failed for the whole 60 s |
| **Also after 6 s of stalled links with commits, but once only** | Without DNS, every link of a cluster can be stalled while the old connections work. Each replica then causes one election, not one every few seconds |

A follower on a stalled link also counts as inactive. Before that, its heartbeats kept the leader from truncating its log, and the blocker of an erasure named the healthy leader too.

## Disks

The generation file already timed one fsync, but only on the root of the data directory, and it only moved leaderships. A wrapper of the filesystem now sees every write. It reports a top-level directory in which calls are pending and none has returned for 10 s, through the existing write errors, so the planner needed no new rule. One long fsync beside others that return is no stall.

A wrong guess: that the report would suffice. In the simulation the replacement then waited for ever, for a segment that the hung source had to scrub first. A copy now leaves a source that sends nothing for 10 s, if there is another. That time doubles, because the scrub of a large segment can take longer.

## What stays

The probes of collectors stay. They measure the delay of a collector, choose the relay of its queries, and are the only evidence below cluster version 3. The pings of the controllers stay, because no real traffic shows whether another controller would reach a node; they now fail on a stalled link in either direction.

A link that is slow but alive is not broken. Only the rules for delayed collectors apply to it. Uplinks that are overloaded several times [do count as broken](../bugs/step-downs-on-a-congested-network.md).

## Results

The `partial-*` scenarios take each pair of duties through cuts in each direction, lost packets above 1,400 and 4,000 bytes and a link of 300 kbit/s, and each duty through the same on all of its links and through a hung disk. Batches and counts through all other nodes succeed within 60 s.

With the gate closed and the monitor of the filesystem off, 11 of the 17 scenarios fail, and a twelfth without the handover of a slow controller. The slow links, and the outbound and total cuts of a whole node, passed before.

| Real processes on one machine | Result |
|---|---|
| 12 collectors and 4 storage nodes with 8%, and with 3%, of a core each; 1,500 batches in flight for 100 s, one run each. At 3%, batches timed out after 100 s | No failed check of a link and no leader that stepped down. 0 and 2 leaderships moved, so by the earlier rules |
| Three nodes under load, one with an uplink of 300 kbit/s, 13 trials | In 12, no request through the others failed that started over 10 s after the fault. In one, which followed the same fault on another node, 18 of 926 batches failed during 50 s. A second node was probably still held as delayed |

# Rounds as tasks

## Problem

Each phase of a round waited for every node, and one failure discarded the round and closed the window. [On separate machines](rounds-on-the-fleet.md#the-slowest-node-sets-the-pace) storage was 40% idle while rounds fell behind, and [restarts](restarts-starve-rounds.md) starved them. Among 1,000 machines one is always slow, and one is lost every few minutes. c46b1aa overlapped two rounds and gained nothing, because the work stayed on the slow nodes.

## Design

```
round r      │ plan │ scan │ join │ split │ register │ collect │ build, copy ........ │ commit
round r + 1                                                    │ plan │ scan │ join │ split │ register ...
```

A node keeps the result of each task in memory until the round ends, and serves it any number of times. That makes joins and builds repeatable on another node. The commit is unchanged: one command moves the frontier.

| Question | Choice | Rejected on paper |
|---|---|---|
| Who builds? | Any node of the shard. If none will do, a substitute joins the shard first. | *Holders for each run:* 120 rounds of 1,200 shards in the layout, every reader changed, and a merge that first fetches its runs. *A builder outside the shard:* a further copy of each moved run, and files that no layout names. |
| A lost holder | It becomes a joining node in the commit that it misses. The repair of closed windows then applies, and both catch up. | *Closing one shard:* a link shard would have several pieces, for every reader of links. *A holder with a gap:* it would count as a copy. |
| A lost source | The builders collect their slices first. A source that is lost until then is left out, and its frontier stays. After that nobody needs it. | *A repeated split with the same slices:* the shard of a row depends on the join, on scrubs and on the order of the rows, so each row's shard must be stored on the other replica in every round. *Slices on both holders:* 48 more bytes a row. |
| A slow source | It stops after its current segment. | *Leaving it out:* it wastes its work, and can starve a partition. |
| What overlaps? | Only what is in memory. The next join reads the link rows of its predecessor from there. | *Two or three uncommitted runs a shard:* the store, the salvage after a loss of the controllers and I12 all assume one. *Joining a round ahead of its rows:* a late marker would name the wrong round. |

Only the slice that a builder has split itself goes to a second node, and the link rows of each join. Fewer than 8 nodes skip both, and the collecting, until one fails.

### What holds the watermark

Every storage node holds its stamp from the start of the exchange until it learns of the commit, and until its last task has returned. That covers slices, collected slices, link rows and abandoned tasks (I7). A node that restarts has lost its hold, so it runs no further task of that round. It can still copy, because a copy is scrubbed to its receiver.

Four things needed care:

- Links must not expire under a successor whose joins have read them. The driver publishes the progress of a round one round late while they overlap.
- A source that is left out may have removed rows for an erasure, under owners that a later round need not give. Its removals stay unconfirmed unless it sees a commit that covers its offsets.
- A joining node that was complete before a round which it missed must not be promoted by its old report. That commit raises the version of the shard.
- An abandoned join can finish after its node has collected the link rows of the winner. It must not replace them. This was found by reading, and has no test.

### What stayed

The plan was to delete these, and none became needless.

| Mechanism | Why it stays |
|---|---|
| Speeds | A duplicate starts only after twice the median. Without memory, a node that stays slow would cost that in each phase of each round. |
| Suspects | A cut link or a stalled disk fails every round, at 5 to 10 s each, while its node answers the driver. |
| The list of flushes | It keeps the lookahead of a backlog short, which no task affects. |
| Sizing by duration | A round still holds erasures back. |

## Wrong guesses

- **A source that is left out only costs its own rows.** On paper, its partitions are the oldest in the next round and fill its limit first, after which the others stop. That round would have been nearly empty. A source may now read three times its share.
- **A failed task should try every other node.** With a cut link, or a lost source that nobody had collected, each try took the 5 s of the transport, and a step 20 s. A join that fails on a peer now ends the exchange, and a build that lacks an input ends the round.
- **A copy timeout of 5 s.** It ended at the moment at which the receiver noticed its frozen sender, and so blamed the receiver. It is 7 s.
- **The link rows are safe once their copy has been asked for.** A node that was lost directly after its join failed the round much later, in the builds. The exchange now checks that copy.

# A lost link page let an erasure destroy a shared trace

## How it showed

An independent tester of the core found it. Job traces named 12 riders each. A link page was damaged in one copy, the other disk was lost, and `recover` gave the page up. Each job then named one more rider, whose erasure removed 500 intact summary spans. An export had none of the other 500.

## Cause

A lost link row counted as "names nobody", although the records with the 12 values were intact. The next round gave the new rows the one rider as their owner, and discovery found the trace not shared. A whole lost link shard had the same effect. The layout did not even record a lost page.

## Options

| Option | Result |
|---|---|
| Treat every trace of that link shard as shared | Linked records of all riders would stay for the retention. Not built. |
| Rebuild the link rows from the row shards | A new kind of round, which reads the whole window. Not built. |
| **Count the values from the records, for the traces that an erasure reaches** | Built. |

## Fix

`recover` lists the window in `damaged_link_windows` of the layout. While the join would read a window that has lost links, rounds [store no owners](short-lookaheads.md), so discovery decides. A read of link rows by trace also reads the row shards of such a window, and sends the link rows that their records would have. Those give the values and the rounds of the trace.

The other direction is unchanged: a rider whom only a lost row named is not discovered, which `links_lost_at` of the receipt states.

## Cost

After such a recovery, rows get no owners for one link horizon, so their erasure needs link tombstones. Until the window expires, each search also probes its row shards, and waits for one that is unreadable. The layout has one more optional field.

## What remains

A link page of a storage replica that is given up before its round, while its records stay, is not recorded this way. The salvage [derives those rows again](link-rows-of-a-salvage.md).

## Tests

`TestRecordsReplaceLostLinkRows`, for a page and a shard, and `TestRoundGivesNoOwnersAfterALossOfLinks`.

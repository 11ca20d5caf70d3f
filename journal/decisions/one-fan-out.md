# One fan-out for queries, exports and discovery

## Problem

Merged queries, row streams and discovery each had code to choose copies, fail over, complete storage from the spill and follow rounds. Only queries had a second tier and remembered failed nodes, and none of it could be tested without stores and a transport.

## Options

| Option | Result |
|---|---|
| Discovery as one more operation of a query | It would get the admission, memory budget and masking of queries, which it must not have. Not built. |
| Share only the choice of nodes | Leaves three retry loops. Not built. |
| **A read that is generic over the call to one node** | Built. A `Policy` holds what differs: hedging, retries, timeouts and whether the spill comes first. |

Discovery keeps one rule of its own: rows that retention has taken from one copy are absent only if all copies lack them. It reports such a copy as failed, and the fan-out tries the next. Its shards are now spread over their holders, and a broken stream repeats all sources of its call.

## What went wrong

The shared call counted the last frame of a response as progress. A follower refuses to serve its spill in that frame, so the search for a leader never timed out, and a partial read of a partition without a quorum ran into the timeout of the query. All package tests and 10 seeds passed. A new scenario that reads without any partition quorum found it; `TestSearchForALeaderEndsAlthoughFollowersRespond` now covers it.

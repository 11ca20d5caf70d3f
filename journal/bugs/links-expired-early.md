# Links that expired early after a backlog

## How it showed

The independent check of links found it. With `link_horizon: 10s`, a child span arrived 6 s after its root while rounds were paused and storage merged the backlog. The erasure completed, and the child stayed.

## Cause

A round divides a large segment, and every piece has the newest arrival of the whole segment. After the first piece, the driver noted the partition as regrouped through that arrival. The later pieces then skipped the window with the root's link row, and it could expire.

The same note had a second fault, found by reading: the order of a replica that lags is too high if it ends within an outage of the controllers.

## Fix

A partition advances only to the order of the last piece that ends a segment, and only if its replica is current. Giving each piece a lower arrival was rejected: retention needs the upper bound.

**Cost.** Link rows stay longer during a backlog. No format changes.

## Test

`TestLinksExpireOnlyBehindWholeSegmentsOfCurrentReplicas` has both cases.

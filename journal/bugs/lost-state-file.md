# A lost `state` file made a missing segment look expired

Found by the independent checks of durability and recovery, in four reproductions.

## How it showed

One stopped node had a flipped bit in `state` and lacked its oldest segment. Queries returned 20 of 30 records with the health `safe`. The next round read that replica and the intact one dropped its copy; without rounds, a new replica copied the hole. The same damage in a leader's spill stopped storage for ever. A `shards/state` that was missing rather than damaged marked every segment corrupt once a link entry had expired.

## Cause

A store without `state` took the first surviving segment as its start, and every reader takes offsets below the start for regrouped or expired. A missing file had no fallback for the stamp at all.

## Fix

- Without an intact `state` the start is 0, so the offsets before the first segment are a corrupt range. The frontier, the durable offset, `LostThrough` or a repair resolves it. The `gap-*` files, which only patched the old guess, are gone.
- With rounds off, retention raises the start legitimately, and only a peer knows how far. A storage replica adopts the start of another for the part of a corrupt prefix that nobody supplies.
- A replica adopts a start, here or when it joins, only once its own layout has the round behind it. Otherwise a query with the older layout would take those rows for expired. This was a lead of the same check, and was not reproduced.
- A missing `state` gets the stamp of a damaged one. That would also have trusted an old copy of a directory from before its first `state`, and returned linked records of an erased subject. So `state` is now written before the first segment.
- A log replica whose spill lacked its newest files failed, and was destroyed with its log and its other segments. It now marks those offsets corrupt and repairs them.

Rejected: letting readers refuse every start above the frontier, since retention produces one.

## Tests

`TestLostStateFileDoesNotHideALostSegment`, and the scenarios `damaged-storage-state`, `damaged-storage-state-without-rounds` and `damaged-spill-state`. Two store tests asserted the guessed start and now assert the corrupt prefix. `missing-spill-directory` required a replacement, and now requires that every segment returns while storage is still stalled.

## Cost

One more file write for each new store. The replica answers 503 until it is repaired. If every storage replica loses `state` with rounds off, nobody knows what has expired: reads fail until `recover` accepts that range.

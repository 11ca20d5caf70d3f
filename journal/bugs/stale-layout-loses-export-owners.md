# An export lost owners under a stale layout

**Found by** a review of the code, and reproduced by the independent check of exports.

**Symptom.** The holder of an export resumed from a pause while the controller was paused. After the riders were erased, 39 to 49 of 160 linked spans were downloadable.

**Cause.** A storage replica reported that it had dropped some offsets. The reader compared them with the frontier of its own, older layout, and took a round for retention. It found no link rows, and stored the rows without owners.

**Fix.** The node that has the copy judges the gap by its own layout, with the `CheckFrontier` that queries and rounds use. The read then fails with `stale_layout`, and is repeated. This covers discovery and the lookups of downloaded traces too.

**Test.** `TestOwnersAreNotResolvedUnderAStaleLayout` gets no owner and no error without the fix.

**Cost.** Such an export waits for the new layout.

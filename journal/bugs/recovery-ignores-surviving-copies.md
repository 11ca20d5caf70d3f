# `recover` gave up batches that a surviving collector held

**Found by** the simulation, whose check was [then relaxed twice](overwritten-entry-counted-as-a-copy.md), and shown on real processes by an independent tester (a model). The second and third place below came from reading.

**How it showed.** Two disks of a partition are destroyed. `inspect` finds an acknowledged record on a third, and `recover` reports its offset as possibly lost. The record is:

1. an attempt of a deposed leader that a later entry, a copied spill or a segment in storage has replaced, and whose retry was acknowledged;
2. in the spill that a joining replica has copied before its snapshot;
3. in a replica in the state `destroying`.

**Cause.** A recovery kept the current entries of one log, and deleted everything else unread. For the third place there were two more causes: such a replica deleted itself at its start, also in a partition without a leader, and a draining node was allowed to wipe its directory before that.

**Fix.** [Each holder resends its copies](../decisions/surviving-copies.md) before it deletes them.

**Tests.** `last-copy-in-an-overwritten-entry`, which now asserts the overwrite, `last-copy-in-a-joining-spill`, `last-copy-in-a-destroying-log`, `last-copy-in-a-late-destroying-log` and `refused-copy-in-an-overwritten-entry` each failed before. `erased-copy-in-an-overwritten-entry` is a control. The check of all seeds again counts every frame as a copy, and now judges each record, so that a batch without an erased record is no longer excused whole.

**Cost.** A released log needs one call of its leader before its deletion, or 30 s and a call of a follower if that link is cut. The former seed of a recovery reads its log twice at a start. A 409 can be delayed, or be a 503 while a log replica and storage both lack the first payload.

# An added backup repeated audit events

**Found by** an independent tester (a model), on real processes.

**How it showed.** An older backup was restored, the newer one added, and the result exported. Added to a restore of the newer backup, that export gave one filing two events.

**Cause.** An event was compared only with that of the same sequence, and with markers of earlier merges, which no backup holds. The test of repeated merges missed it, because both of its files number the events alike.

**Fix.** From cluster version 3, an event is identified by its content and time. The index for that is built when two logs first differ, so a restore into a new cluster writes none.

**Test.** `TestAddedBackupRepeatsNoAuditEventOfAnotherSequence` failed with two events.

**Cost.** The first such merge reads the whole audit log in one command, and adds a key of 26 bytes for each event. Events that are equal to the nanosecond are added once.

# A new storage replica waited for an unreachable peer before each segment

**Found by** an independent tester (a model).

**Symptom.** One link between two of three storage nodes was cut, and the third was drained under a light load. After 90 s two new replicas had a quarter and a third of their offsets, and were falling behind. The drain takes 4 s without the cut. A replica that the controller added for balance did the same for the length of a one-way cut.

**Cause.** For each segment, the replica asked its peers in the order of the map. The first cost the 5 s of a dead connection each time, and the partition built segments faster than that. Only a peer whose stream had timed out was asked last.

**Fix.** The peer that has supplied the last segment is asked first. That replaces the rule for timed-out streams, and covers every kind of failure. The drain now takes 11 s.

**Test.** `TestCopyStaysWithThePeerThatHasSuppliedASegment`.

**Cost.** None.

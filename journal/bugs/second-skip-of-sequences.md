# After two skips, a sequence was used twice

**Found by** the independent check of the changes to recovery.

**Symptom.** The ledger skipped sequences twice within 18 minutes, and the controllers were then rolled back while the other nodes were paused. The next erasure got the ID of a lost one, and completed without removing anything.

**Cause.** A skip went to the clock in microseconds, but at least 2^30 above the head. From a head on the clock, that is 18 minutes ahead of it, and depends on the head alone.

**Fix.** A skip goes to the clock unless the head is more than a second ahead of it. So the ledger stays on the clock, and each skip is above every earlier one. Commands of earlier releases replay with the old rule.

**Sibling.** The map versions, epochs and layout numbers of a controller recovery ran 4.6 hours ahead in the same way.

**Test.** `TestRepeatedRestoresNeverRepeatASequence`.

**Cost.** None. The protection still needs a clock that does not go back, and is absent while a head that 7554404 moved ahead of the clock stays there.

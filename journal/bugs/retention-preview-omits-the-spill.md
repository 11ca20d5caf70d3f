# A shorter retention deletes "up to 0" records, and then all

**Found by** an independent tester (a model), on real processes.

**Symptom.** With the storage nodes below `disk_reserve`, the usual reason to lower the retention, the dry run said 0 and the change deleted 500 of 500 records.

**Cause.** The count had the windows and the storage replicas, and no spill. By reading, it could also miss rows that a round moved between the read of the layout and the calls.

**Fix.** It asks each partition leader for its spill, then the storage replicas, and reads the layout last. That is the order in which rows move, so one can count twice but never be missed. A partition whose leader does not respond is reported as uncounted, as are all below cluster version 3.

**Test.** The scenario `retention-preview-with-spill`.

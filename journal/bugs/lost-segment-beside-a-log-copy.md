# The batches of a lost segment did not return from a log

**Found by** one run of the seed 6200079, as `missing_record`. It was not shown on real processes, and 19 repeats of the seed passed. It is open, and its cause is unknown.

**Symptom.** Two batches were acknowledged at the offsets 116 and 117. Within a second, one storage replica lost its disk, which also had a log replica, and the other lost the segment of those offsets. That node restarted. 14 s later, `recover` declared the offsets 114 to 118 lost. The checker required both batches, which it does if the audit at the call of `recover` finds them on a surviving disk. Neither returned. A retry stored one of them again, and the 9 required records of the other stayed absent.

**Guess, not checked.** The copy was in a log file. A log replica keeps such batches while every storage node is down, but the node of the damaged replica was running. After the loss is declared, `KeepLoggedBatches` reads only the entries above the checkpoint. A truncation between the audit and that read would give the same result. The event log shows neither the file nor the truncation.

**Origin.** Release 0.4.0 returned no such batch. ca554aeb added their return, and the check that requires it.

**Test.** None.

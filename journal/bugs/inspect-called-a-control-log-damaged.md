# `inspect` called a superseded control log damaged

**Found by** an independent tester (a model), on the directory of a real node whose `control` was renamed as a recovery does it.

**How it showed.** `inspect` exited with 2 for an intact `control.superseded.*`.

**Cause.** It took each log outside `control` for that of a partition, whose entries must decode as records.

**Fix.** It knows all three names of a control replica.

**Test.** `TestIntactControlLogIsNotDamaged` listed both other names as damaged.

**Cost.** None.

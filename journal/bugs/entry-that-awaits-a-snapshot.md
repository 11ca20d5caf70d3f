# A scenario expected an overwritten entry that nothing had overwritten

`erasure-before-a-resend-on-full-disks` failed in 2 of 12 seeds: the record was in the log of the old leader, not in its file of overwritten entries.

The rule changes of the workload continue after the other clients. One of their batches or erasures made the new leader truncate its log. The old leader then needed a snapshot, for which the new one had no space. So the entry stayed in the log, where it was resent from and blocked the erasure. The product was right.

The scenarios of that file now wait for the rule changes. `erasure-before-a-snapshot-on-full-disks` truncates on purpose. Its first version required the entry in the log and failed in 9 of 14 seeds, because a snapshot does not always need space. It now requires the entry in one of the two files, and the blocker in both cases.

# A receipt counts too few removals after a resend (open)

**Found by** the simulation's history checker: `removed_count` in 1 of about 40 runs of `long-unwitnessed-rollback`. It has not been shown on real processes.

**Symptom.** A receipt counted 19 removed records instead of at least 21. The erasure was filed while a diverged log resent its batches. Exactly two of the 21 were linked records, of a batch that its client had already retried.

**Presumed cause**, not confirmed. The resend of that batch leaves a pending marker, so the two are removed as those of a late link, which do not count. No fix has been tried.

**Test.** `extractUncountedRemovals` makes this an intermittent expected failure of the scenarios with an unwitnessed rollback, if no more records are uncounted than batches of the lost history link to the subject.

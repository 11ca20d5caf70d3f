# A diverged storage replica erased the trace of another rider

**Found by** the scenario `rollback-of-a-compacted-election`, once the checker [required the veto](lost-identity-vetoes-nothing.md#the-checker) of a batch in a lost history. It was not run on real processes.

**Symptom.** After an unnoticed rollback, a batch had an identity and a mention of an erased person in one trace. Its resend was answered as stored, but the records of that trace without an identity were gone. The checker reported `missing_record`, or a record on one disk only. All six histories that we read had that batch.

**Cause.** The erasure reached the returning storage replica before its resend. The replica removed the mention and queued a derived link. A storage replica added the [veto of its link rows](derived-link-outlives-its-veto.md) only after a rule change, because until then the link is not replicated and shares their disk. But no search reads the link rows of a diverged replica. The leader found a mention without an identity, and appended an erasing link tombstone.

The first guess, that the leader turned the resent link row into a pending marker without its veto, was wrong: the failures ended without a change of the resend.

| Option | Verdict |
|---|---|
| Hold the sweeps or links of a replica until a leader has compared it | An erasure would wait for a leader of the partition. Not built. |
| Search the link rows of a diverged replica | Its offsets are [those of other batches](discovery-in-a-lost-history.md). Not built. |
| **Add the markers in every store** | Chosen. It removes a condition, and is what each cluster with a rule change already ran. |

**Cost.** A storage replica makes one lookup by trace for each group of derived links of records that are not regrouped, also before the first rule change. Not measured. The format is unchanged.

**Limit, by reading.** An identity that is only in the lost history does not veto a mention in the new one until its resend, like any record that [is missing meanwhile](../../docs/operations/recovery.md#diverged-replicas).

**Tests.** `TestRegressions/veto-in-diverged-storage` failed in 2 of 2 runs before the fix. `lone-mention-in-diverged-storage` requires that a mention without a veto still erases its trace. With the strict checker, `rollback-of-a-compacted-election` failed 5 of 24 runs before the fix, and 0 of 40 after it.

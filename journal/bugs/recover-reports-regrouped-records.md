# `recover` reported regrouped records as destroyed

**Found by** the independent check of the operator's tools.

**Symptom.** A storage node restarted with a damaged segment that a round had already moved. `recover` answered 200 and recorded a loss, and all 2,000 records were readable.

**Cause.** The other replica had dropped the range, so it counted as a copy that cannot supply it.

**Fix.** `recover` accepts no damage at or below the frontier. It answers 409, and the replica drops the range.

**Test.** `TestRecoveryAcceptsOnlyDamageForWhichEveryCopyWasConsulted`. The reproduction gets its 409.

**Cost.** None.

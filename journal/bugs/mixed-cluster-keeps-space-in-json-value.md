# Replicas of 0.4.0 gave another result for `json` with a list

**Found by** an independent tester (a model), who compared a mixed cluster with a finalized one on generated lines: 46 of 12,000 answers differed.

**Symptom.** Before the upgrade was finalized, `sum by (a)` over `| json a` on `{"a": [1]}` returned a 200 whose label started with a space. And `| json a="[0]" | __error__=""` returned `{"b":1},"a" :1}`, which has an error.

**Cause.** 0.4.0 keeps the white space before an object or an array, and no probe covered that. The probe for a stray key allowed no space before its colon and no line break.

**Fix.** The probes select both, so such a query gets 409. None of 18,000 answers on new lines then differed.

**Test.** Three cases of `TestPipelineErrors`, of which two failed.

**Cost.** Until finalization, a listed object or array gets 409 in any line that has white space before one.

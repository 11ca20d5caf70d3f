# A mixed cluster missed a renamed `logfmt` field beside a no-break space

**Found by** an independent tester (a model), on real processes: a new query node over replicas of 0.4.0, compared with the same cluster after finalization.

**Symptom.** For `logfmt v="a"` and a line with U+00A0 before `v=5`, `sum by (v)` had no `v`, instead of `v="5"` or a 409: 28 of 2,700 random queries of `logfmt`. None of 3,000 with `ip` or `decolorize` was wrong.

**Cause.** The label form of a key drops the Unicode white space around it. The probe expected an ASCII separator.

**Fix.** The probe accepts that white space on both sides.

**Test.** Two cases of `TestUndocumentedResultsOfLoki` failed before the fix.

**Cost.** Those lines give the 409 until finalization.

# An ID after a dotted operator survived

**How it showed.** An independent tester (a model) found it on real processes. `or=(user_id.eq.N,state.eq.open)` stayed after the erasure of N, and its replay was stored.

**Cause.** The operators of PostgREST were read only after `=`. A key before a dot and a letter counted as the start of a longer key, so the fallback ignored it too.

**Fix.** Matcher 5 reads the same operators, and `in.`, after a key and a dot, with the same levels.

**Test.** `TestValueAfterADottedOperatorMatches`.

**Cost.** One comparison for each occurrence of a key.

# A value pattern prevented the repetition of an erasure

**How it showed.** An independent tester (a model) found it on real processes. A login was erased, and its key got a pattern later. After a restore from an earlier backup the erasure was refused, also with `literal`, and its replay was stored.

**Cause.** Filing refused every value outside the pattern. The only remedy was a wider pattern, which is permanent.

**Fix.** `literal` accepts it, as it does a placeholder. The matcher already treats an erased value as an identity whatever the pattern.

**Test.** `TestValuePatternMakesALoginNobody` files such a value, and checks its stored trace and a replay.

**Cost.** None.

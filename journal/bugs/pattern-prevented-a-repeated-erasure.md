# A value pattern prevented the repetition of an erasure

**How it showed.** An independent tester (a model) found it on real processes. A login was erased, and its key got a pattern later. After a restore from an earlier backup the erasure was refused, also with `literal`, and its replay was stored.

**Cause.** Filing refused every value outside the pattern. The only remedy was a wider pattern, which is permanent.

**Fix.** `literal` accepts it, as it does a placeholder. The matcher already treats an erased value as an identity whatever the pattern.

**That weakened a promise.** A review (by a model) found that 0.4.0 had refused such a value also with `literal`. That flag applies to a whole file, so one long number that needs it would also have filed a login beside it, and erased the riders' traces in which that login appears. `literal` now overrides the pattern only in a cluster whose ledger has skipped sequences, by a restore or a recovery. There the lost erasure and a mistaken request are the same bytes.

**Test.** `TestLiteralOverridesAValuePatternOnlyAfterARestore` checks the refusal, and after a restore the stored trace and a replay.

**Cost.** None.

**An ordinary restart counted as a restore.** An independent tester (a model) restarted all controllers of four processes while the fourth node was down. `literal` then filed a login, and got its 400 if all four had started. The controllers skip sequences whenever a node is silent at their start, and the check was only the size of the sequence. A filing with `literal` now asks the leader whether the ledger comes from a backup or has a confirmed gap. That costs it one linearizable read and needs cluster version 3; before, the value is refused as by 0.4.0. `TestLiteralOverridesNoValuePatternAfterARestartWithoutOneNode` shows it. `TestValuePatternMakesALoginNobody` had lost `literal` under one of its keys and the round before its second pattern, and has both again.

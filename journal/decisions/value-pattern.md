# Value patterns

**Problem.** A login in `enduser.id` beside a numeric `user.id` is a second identity, and keeps its record in the rider's trace. No syntax tells it from another rider's ID; only the operator knows.

| Question | Option | Result |
|---|---|---|
| A value that does not fit | Has no digest | Earlier tombstones then need the pattern's version and a new scan, as exempt keys do, and copies that scrub at different times can differ. |
| | Matches, but is no owner | Chosen. Filing refuses the value, so only earlier tombstones can hit it. One with a tombstone stays an owner, so that a replay of its trace is still dropped. |
| A second declaration | Is refused | A wrong pattern would block the erasure of real riders forever. |
| | Replaces the first | Two nodes with different files would change the rules at every start. |
| | Is an alternative | Chosen. Rules only grow, in any order, and `.+` undoes a pattern. |

The options were compared by reasoning. The risk is a first pattern that omits real IDs: those people's records no longer stay in another's trace. The manual says so.

**Cost.** `r-[0-9]+`, which refuses most IDs of the lean workload, raised the matcher from 265 to 330 ns a record. Without a pattern there is one comparison with nil.

**Tests.** `TestValuePatternMakesALoginNobody` and `value_pattern_test.go`.

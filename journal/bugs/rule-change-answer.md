# The 200 for a rule change preceded its effect

**Found by** the independent check of recovery.

**Symptom.** For up to 3 s after the 200 for `other_party_keys`, records of that party in an erased trace were dropped.

**Cause.** The answer waited only for the node that gave it. A partition filters with the rules of its leader's node, and with at least those of its log.

**Fix.** The answer waits until every partition has logged the version, with the call that discovery uses. The log, not the leader's memory, is what a successor inherits. A repeated request that adds nothing waits too. Waiting for every node instead would refuse all rule changes while one is down.

**Test.** `TestRuleChangeAppliesOnEveryNodeAtItsAnswer`.

**Cost.** A rule change takes up to one cut, and gets 503 while a partition has no leader.

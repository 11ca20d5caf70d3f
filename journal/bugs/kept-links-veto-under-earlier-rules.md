# The kept links of a log vetoed under earlier rules

**Found by** an independent tester (a model), by reading and then on real processes.

**Symptom.** Both storage disks were lost, and a log returned traces with a login in `enduser.id`, an address and a mention. A `value_pattern` then made the login nobody, and the mentioned riders were erased. All 6 addresses stayed, with a running or a [released](released-log-vetoes-nothing.md) log. None stayed without the loss, or after a restart of that node.

**Cause.** A node caches the links of such batches until 10 minutes after their resend. A search takes them as what the records name under the current rules, so it withdrew no identity that the cache still had.

**Fix.** A cached row supplies its subjects only under the rules that derived it. A batch that still waits for its resend is decoded again, as before. Shared markers stay.

**Limit.** If the rules change during the resend of a released log, its remaining identities veto nothing until they are stored, or until its next attempt.

**Cost.** 8 bytes for each cached row.

**Test.** `TestKeptLinksHaveOnlySubjectsOfTheCurrentRules`, which fails without the fix.

# An identity of earlier rules vetoed a rider, or erased another

**Found by** an independent tester (a model).

| Stored | Then | Result |
|---|---|---|
| `driver_user_id=N`, or a login in `enduser.id` | `other_party_keys` or a `value_pattern`, and a mention of the rider | The address stayed after `completed`, although the dry run counted it. |
| `user:N_profile` or `user_id=A,N,C`, by 0.3.0 | The upgrade | The same, in 72 of 8,094 traces of a differential run. |
| `for user: {"id":B}` in the trace of A, by 0.3.0 | The upgrade, and the erasure of B | The unnamed records of A were erased. |

**Cause.** Link rows and owners keep the identities of the rules at their arrival. A search added the values of the current rules, removed none, and read the records only of a trace that it would erase.

**Fix.** A record is matched under each earlier rule version too, and an identity that only those find is [withdrawn](../decisions/withdrawn-identities.md). A store that removes a vetoed mention from before a rule change now derives its link, because the link row may have expired.

**Tests.** `TestRegressions/veto-before-*`, `TestFilingReleasesTheOwnersThatAnEarlierReleaseStoredWrongly`, `TestLegacyIdentityVetoesAMentionUnlessItsRecordContradictsIt`.

**Cost.** Only while records from before a rule change are stored, and only for a trace with a mention and the identity of another value: two more reads of its records, three after a withdrawal.

# Stored comparisons, suffixed identities and the probe limit

Three results of the matcher were examined again. None led to a change of the product.

## A comparison that an earlier release stored

Release 0.2.0 stored `user_id > N` as it stored `user.id=N`: N became an owner of the trace. 0.3.0 linked it too. The current matcher does not, but the stored owners remain, so the erasure of N removes the unnamed records of that trace.

The obvious fix is to release the owner before the filing if the stored records of the trace have N only in a comparison. It is unsound. `stored_comparisons.tar.gz` has two traces that 0.2.0 wrote:

| Trace | Sent | Stored after the erasure of an email address |
|---|---|---|
| A job | A comparison with N, an unnamed record | Both, with the owner N |
| The rider's own | The same, and `user.id=N` in a record with that address | The same two, with the owner N |

An owner list has each value once, a match without its key leaves no link row, and a gap in the ordinals does not name its trace. So the same stored data needs opposite results. The fix would keep records of an erased rider, and the receipt would not say so. Without it, the records of the job go, as its unnamed ones did under the release that stored them, and only until they expire. The erasure prevails; `TestUpgradeCannotTellAStoredComparisonFromARemovedIdentity` asserts both traces.

## Eight suffixed identities

`user.id=N_a` is an identity by syntax, and the erasure of N keeps it outside N's traces. Nine identities make a trace shared. So the contract decides that N and eight such values are nine people, and the same bytes are a job over the accounts of one family. Two more ways to count them as one were rejected by reasoning, after [the first](../decisions/series-in-text.md#suffixed-identities) had failed:

| Option | Defect |
|---|---|
| Count stems under a key ID of their own, so that stored values do not count twice | A job of 5 plain and 5 suffixed IDs is no longer shared, and loses the records of bystanders. |
| Store bits of the value beside its stem, and merge the two | The count depends on the order of link rows, and bits of an erased digest stay. |

`TestEightSuffixedIdentitiesShareTheTraceOfTheirRider` now also checks that the dry run and the signed receipt count the trace, in one batch and in two.

## The probe limit

An older and a newer matcher once differed in whether they refused a batch at a limit of 275. A difference in the count cannot hide a match. The remaining count only decreases, every early exit tests it for being negative, and `fillBatch` then fails. Ingest repeats with the maximum and otherwise answers 413, a build repeats without a limit, and all other callers have none. No cache stores a result after the limit. `TestProbeLimitRefusesOrKeepsEveryMatch` raises the limit from 0 on one matcher: in 3,000 cases the first accepted result was the unlimited one.

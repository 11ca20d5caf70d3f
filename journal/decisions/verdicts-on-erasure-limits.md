# Verdicts on the known limits of an erasure

Each limit that was known at 0.4.0, part by part. *Impossible* means that equal bytes need opposite results, or that the value is gone. *Open* means that there is no such proof and no fix; a cost is no proof. The numbers are those of the list of known bugs at that release.

| | Part | Verdict | Evidence |
|---|---|---|---|
| K9 | Eight suffixed identities share a trace | Impossible | [Variants, or a family](../bugs/stored-comparisons-and-suffixed-identities.md#eight-suffixed-identities) |
| K10 | Nine objects after "user", nine undeclared `driver_user_id` values, the own address among nine, a login in `enduser.id` | Impossible | [A pair for each](limits-of-matching.md#no-fix) |
| K10 | Two longer keys share one of 61 counts | Impossible for stored traces, open for new ones | [Below](#longer-keys) |
| K11 | Up to 8 mentioned riders, an undeclared driver, `promotion_users.id`, `seq N`, IDs outside a pattern | Impossible | [A pair for each](limits-of-matching.md#no-fix) |
| K12 | An ID without its key; encrypted content | Impossible | [The same table](limits-of-matching.md#no-fix) |
| K12 | An unknown layout | Impossible in general | [Only its meaning assigns it](text-that-only-its-meaning-assigns.md) |
| K12 | Base64, compressed or binary content, and metrics that 0.3.0 stored as spans | Open | [Each is one more recognizer](limits-of-matching.md#decidable-and-not-fixed), which this release does not add |
| K12 | Text beyond the limits of the matcher | Open | [The limits keep its time linear](limits-of-matching.md#decidable-and-not-fixed) |
| K12 | Half of a trace ID | Open | [It has the bytes of a 64-bit ID](limits-of-matching.md#decidable-and-not-fixed), but a chance match is too rare for a proof |
| K13 | A link from before an alias expires | Fixed | [In an outage](../bugs/links-expire-in-an-outage.md), and [above the budget](../bugs/links-expire-above-the-budget.md) |
| K14 | Linked records are readable until the completion | Impossible while links are unreadable, else open | [Equal readable bytes](contradictions-of-the-manual.md). On a healthy cluster the 202 could wait for the discovery. That was not built, because the rider's own records would stay readable meanwhile. |
| K14 | A linked record that arrives beyond `link_horizon` is stored | Open, within the promise | Dropping it needs a digest of each erased trace [for ever](whole-traces.md). After that digest has expired, it equals the record of a new trace. |
| K14 | Records stay on disk for minutes after a late link | Impossible before the naming record, open after it | Until that arrives, they equal those of any trace. Its 200 hides them, and [does not wait for every disk](provisional-entries.md). |
| K14 | A receipt omits a download that only a late link matches | Impossible | [The receipt is signed before the link exists](downloaded-traces.md#what-remains) |
| K16 | A lookup omits the erasures of an exempt key that became an alias | Fixed | [They now match without the key](../bugs/erasure-under-a-merged-exempt-key.md) |
| K16 | After a restore, a filing precedes its exemption | Impossible | [No disk has the exemption](../bugs/erasure-under-a-merged-exempt-key.md#what-no-fix-can-reach). Those of a configuration file precede every filing. |
| K40 | A stored comparison links its trace | Impossible | [One fixture has both traces](../bugs/stored-comparisons-and-suffixed-identities.md) |
| K40 | A trace that an earlier release found shared stays | Impossible | [A ninth rider may have been dropped](limits-of-matching.md#no-fix) |
| K40 | A tombstone of 0.1.0 on `service.name` drops | Impossible | [A mistake, or a phone](../bugs/old-tombstone-on-service-name.md) |
| K41 | A record that was erased before its alias links nothing, and its digest stays | Impossible | [The value is gone](../bugs/digest-after-a-key-merge.md) |
| | A removed record's identity of earlier rules vetoes | Impossible | [Below](#longer-keys) |
| | A value outside a later pattern is the ninth | Impossible for stored traces, open for new ones | [The marker does not tell what was erased behind it](../bugs/outdated-identities-that-remain.md#the-ninth-value) |

## The open parts

A second search for a proof found none. In each of these the deciding bytes are present at some time, so only a cost or a format stands against a fix. Each that can leave or remove a record against the requirements has an expected failure and a known issue.

| Part | Why it is no proof | Expected failure |
|---|---|---|
| Two longer keys in a new trace | The record has both keys when it arrives. | `TestNoTwoLongerKeysShareACount` |
| Base64, compressed or binary content; metrics that 0.3.0 stored as spans | Each format decodes to one value. Only a private encoding is ambiguous, which is the row of an unknown layout. | `TestSubjectInBase64Matches`, for the kind |
| Text beyond the limits | A larger limit finds it. | `TestSubjectBeyondTheLimitsOfTheMatcherMatches` |
| Half of a trace ID | A 64-bit trace of another rider could have the same bytes, but with random IDs that history does not occur. | `TestHalfOfATraceIDIsThatTrace` |
| The ninth value in a new trace | A marker could record whether a value was removed behind it. | `TestValueOutsideALaterPatternIsNoNinthRider` |

The three open parts of K14 have neither, because they break no requirement:

| Part | The requirement | Why it holds |
|---|---|---|
| Readable until the completion | After the completion, no query or download returns matching data. An export that overlaps an erasure is withdrawn. | The period ends before the completion. A part with a row that names the rider is withdrawn from the 202 on. One with only linked rows can be downloaded until the discovery; it is then withdrawn, and the receipt lists that download. |
| An arrival beyond `link_horizon` is stored | Later arrivals that match are dropped, from senders that buffer up to six hours. | The drops last 12 hours after the completion, twice that time. A record that names the rider is dropped for ever, with the linked ones of its batch. |
| On disk for minutes after a late link | No completion is early, and nothing matching is returned after it. | At the completion no record tied that trace to the rider. The record that does is dropped, and from its 200 on no read returns the others. |

## Longer keys

A link row has the digest of a value and one of 61 counters, and not its key. `TestOwnerOfALongerKeyDoesNotDetermineThatKey` finds a key whose owners equal those of `driver_user_id`. Once the record is gone and `driver_user_id` is declared as another party's, one history needs the veto withdrawn and the other needs it kept. For a later `value_pattern` the digest would have to be reversed.

A stored shared marker of such a counter has the same defect as that of the ninth value. Five drivers and four payers remain both of a trace that had only those, and of a job whose four further drivers were dropped or erased.

More counters would help new traces. That was rejected by reading, and not built. The values of one key would have two counters in a trace that spans the upgrade, so a job with dropped records could count as a rider's trace and lose other people's records. Today a collision only keeps records, and the receipt counts the trace.

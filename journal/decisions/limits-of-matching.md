# Which limits of matching have no fix

The manual lists records that an erasure keeps or takes wrongly. A fix is impossible where the same stored bytes, rules and request need opposite results. This is that check for each, by reasoning.

## No fix

| Limit | One history | The other, with the same bytes |
|---|---|---|
| Eight identities `N_x` beside N share its trace | Variants of one rider | A job over the accounts of a family: [two attempts](../bugs/stored-comparisons-and-suffixed-identities.md#eight-suffixed-identities) |
| Nine objects after "user" share it | The trips of one rider | Nine riders, of a type that the application named |
| Nine undeclared `driver_user_id` values share it | Candidates for one trip | The subjects of a payout job, which names one rider |
| The rider's own address among nine stays | Their address | That of a contact. The request has no address, and nothing relates one to the ID |
| A login in `enduser.id` keeps its record | The rider's login | Another rider whose ID is a word |
| Up to 8 mentioned riders go with a trace | Riders of a job | Sessions, channels or rows of the one rider |
| A driver's record goes without `other_party_keys` | `driver.id` is a person | It is a database driver, or the driver's view of the rider's trip, with the address |
| `promotion_users.id = N` goes | A row of a join table | The users of the promotion service: [more pairs](text-that-only-its-meaning-assigns.md) |
| `user_id=A seq N` goes | A counter | A second rider, after an abbreviation |
| An ID that `value_pattern` omits is nobody | A rider | The login that the pattern was declared for |
| A number without its key stays | The rider 48213007 | The trip 48213007 |
| Encrypted or salted content stays | The rider under one key | Anyone under another |
| Stored comparisons link their trace | | [A fixture has both](../bugs/stored-comparisons-and-suffixed-identities.md) |
| A trace that an earlier release found shared stays | Eight riders and a value that is now a mention | The same records, and a ninth rider whose record was dropped. The link row has none of the values |
| A tombstone of 0.1.0 on `service.name` drops | | [A mistake, or a phone](../bugs/old-tombstone-on-service-name.md) |
| A record that was erased before its alias links nothing, and its digest stays | | [The value is gone](../bugs/digest-after-a-key-merge.md) |

## Decidable, and not fixed

These have no such proof, and remain open.

| Limit | Why it stays |
|---|---|
| Base64, compressed content and binary formats | Each is one more recognizer, with a scan of all stored data and a cost for every record. |
| Text beyond the limits on length, layers and lookahead | The limits keep the time linear in the request. |
| Two longer keys share one of 61 counts | The counts are part of the stored key IDs. One pair in 61 collides, and the receipt counts the kept trace. |
| A log with half of a trace ID | It has the bytes of a 64-bit ID, but a chance match with a stored trace is improbable. Linking by halves needs a second trace index and link rows under both digests. |
| Metrics that 0.3.0 stored as spans | Their attributes are protobuf within a name, one more binary format. They expire. |

The expected failures are `TestSubjectInBase64Matches`, `TestSubjectBeyondTheLimitsOfTheMatcherMatches`, `TestNoTwoLongerKeysShareACount` and `TestHalfOfATraceIDIsThatTrace`.

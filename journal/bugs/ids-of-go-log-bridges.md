# IDs that the log bridges of Go send survived, and kept their traces

**Found by** the independent check of the clients, with `otelslog`, `otelzap` and `otellogrus`.

**Symptom.** Of 138 log records of erased riders, 43 stayed after the completion, and so did 7 child spans with an address. None stays now. `--include-related` also erased bytes of a UUID as sessions.

| Go value | What the bridge sends |
|---|---|
| `uuid.UUID` | 16 integers, as an array or in the text of a struct |
| `type UserID int64` | `unhandled: (main.UserID) 48213007` |
| `wrapperspb.Int64Value` | `value:48213007` |
| `json.RawMessage` | An integer for each byte |
| A user that embeds `gorm.Model` | `{Model:{ID:48213007} Name:Ada}` |

**Cause.** Each integer and each whole string under `user_id` was a certain rider. So the ID did not match, its record named someone else, and 16 bytes made the trace shared.

**Fix.** 16 or 12 bytes under a subject key are one UUID, ULID, ObjectId or xid, in an attribute or in text. As an attribute, a UUID with a version and a variant needs no key. An array of printable bytes is also a text. The two prefixes are removed, and a first field such as `Model` or `super` holds fields of its object.

**Wrong guess.** The first draft took printable bytes for no ID. By estimate, 2 in a million UUIDs are printable, and those riders would have stayed.

**Cost.** An unsorted list of exactly 12 or 16 riders below 256 can count as one ID. Its elements still match, so the erasure of rider 177 also removes a `user_id` with that byte. An attribute with the bytes of a UUID adds a digest, as its text does.

**Tests.** `TestBytesOfAnIDNameOneRider`, `TestListOfSmallIDsIsNoBinaryID`, `TestByteArrayMatchesUnderAnyKey`, `TestIDOfANamedTypeOrABaseObjectMatches`, `TestBytesOfAUUIDAreOneScalar`.

# Jaeger missed the aliases of an ID in base64 or in braces

**Found by** an independent tester (a model), who compared searches with 0.4.0.

**Symptom.** For `user.id=dGVzdHVzZXIx9w==` or a GUID in braces, a search found 1 of 3 traces. It missed those with the ID under `enduser.id` or in a text.

**Cause.** The [search for displayed bytes and maps](jaeger-misses-displayed-subject-tags.md) replaced the lookup with a scan for that one tag, although such a value can be a text ID.

**Fix.** It does both, and merges the traces by the time of their newest match.

**Rejected.** A scan only after an empty lookup: one service can send an ID as bytes and another as its base64.

**Cost.** One more lookup in such a search.

**Test.** `TestCompatibleAPIsFindWhatTheyDisplay/JaegerTextIDs`.

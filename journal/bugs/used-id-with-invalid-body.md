# A used ingest ID got 400 or 409, depending on the node

**Found by** the independent check of edge cases.

**Symptom.** A truncated body under a used ID got 409 at the leader of its partition and 400 through the other nodes. Invalid JSON got 400 everywhere.

**Cause.** The receiving node parses or converts the body before the leader sees the ID.

**Fix.** When a body with an ID is invalid or too large to parse, the receiving node asks the leader about the ID alone. A used ID gives the conflict, or the first answer if the payload is the same. So a later release may refuse what an earlier one took without changing the answer to a retry.

**Test.** `TestUsedIngestIDIsAConflictForAnInvalidBodyToo`.

**Cost.** One more call for such a request, and a 503 instead of the 400 while its partition has no leader. The append request of the peer protocol has one more byte. A body that cannot be read or decompressed has no payload, and is still refused without the lookup.

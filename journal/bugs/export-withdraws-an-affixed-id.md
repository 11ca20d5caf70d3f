# An export lost a row with an affixed ID that queries keep

**Found by** a test of a documented limit of 0.4.0.

**Symptom.** A record of rider B's trace has `user.id=user_A_profile`. The erasure of A leaves it in queries, and removed it from an export.

**Cause.** That value keeps the record from B's erasure, so the export may not store B as its owner. But the record goes if one request erases A and B, and the export stored the stem A for that case. A alone then removed the row.

| Option | Verdict |
|---|---|
| Store B | Where every ID has the prefix `user_`, each rider's erasure would replace the parts and list the downloads of their drivers. |
| Store B, and leave it out of the filter | The digest of B would stay on disk after its erasure. |
| Remove the row only for a request with several subjects | Most requests have an ID and an address. |
| **Store A and the bound of B, 16 bits of its digest** | Chosen. The erasure of A removes the row only if it has a subject with that bound. |

The options were compared by reading. Release 0.4.0 ignores a bound, so it reads the new rows as it did the old ones.

**Test.** `TestRowWithAnAffixedIDStaysUnlessOneErasureHasItsStemAndAnOwner` and `TestExportKeepsAnAffixedIDThatQueriesKeep`.

**What is left.** A collision of bounds removes the row: once in 65,536 for a request with only A, and 1.5% for one with the maximum of 1,000 subjects. The erasure of A still replaces the part, which has its digest, and lists its downloads. Earlier exports have no bounds.

# A tombstone of e9dc277 on `service.name` keeps dropping records

**Found by** the changelog, which states it as a limit, and reproduced by the independent check of the operator's tools. **The drop of matching records is open**, and that script still fails.

**Symptom.** e9dc277 accepted any key with `allow_new_key`. After an erasure of `service.name=payments`, all records of that service are dropped for ever. The drops are counted and reported to the sender.

**A worse sibling, fixed.** e9dc277 had no links. After the upgrade the value also linked, so each dropped span would erase the acknowledged records of the other services in its trace. A key that filing refuses now matches but links nothing, like a placeholder that is erased with `literal`. No receipt of e9dc277 promised linked records. `TestRefusedKeyMatchesButLinksNothing` shows it. Records of other parties that were dropped just after the upgrade [are fixed too](configured-rules-at-start.md).

**Why the rest has no fix.** The reproduction completes an erasure, sends records with exactly its key and value, and requires that they are stored. The requirements ask for the opposite of that history: later matching arrivals are dropped, and no query returns one. So a fix must tell a mistaken erasure from a meant one. The ledger has a digest, and both have a signed receipt. Phones do put people there: another reproduction has the service `rider77113355`, and `host.name=adas-iphone` is common.

| Stop matching | The erased person who returns |
|---|---|
| Under every key that filing now refuses | `host.name=adas-iphone` |
| Only under `service.name` | `service.name=rider77113355` |
| Only for values without a digit or `@` | `service.name=adas-iphone` |
| Only in records that name a `user.id` | The same phone, once Ada signs in |

None was built. The service can send under another name.

**Test.** `TestOldTombstoneOnAServiceNameKeepsOtherRecords`, an expected failure.

**Cost.** A later record of such a phone is dropped without the rest of its trace, as in e9dc277.

# A tombstone of e9dc277 on `service.name` keeps dropping records

**Found by** the changelog, which states it as a limit, and reproduced by the independent check of the operator's tools (`kb17_old_tombstone_on_service_name`). **It is open.**

**Symptom.** e9dc277 accepted any key with `allow_new_key`. After an erasure of `service.name=payments`, all records of that service are dropped for ever. The drops are counted and reported to the sender.

**Why it stays.** The script requires that records which match a completed erasure exactly are stored again. The ledger holds a digest, and no sign of whether the value named a service or a person. Phones do put people there: `drops_show_erased_id` has the service `rider77113355`, and `host.name=adas-iphone` is common. Both histories have a signed receipt.

| Option | Why not |
|---|---|
| Ignore tombstones under keys that filing now refuses | Erased people return, which is the worse failure. |
| Ignore them for values without a digit or `@` | The same for `adas-iphone`. |
| A command that withdraws a tombstone | A receipt would no longer mean that nothing can come back. |

None was built. The service can send under another name. The other half of this limit, records of other parties that were dropped just after the upgrade, [is fixed](configured-rules-at-start.md).

**Test.** `TestOldTombstoneOnAServiceNameKeepsOtherRecords`, an expected failure.

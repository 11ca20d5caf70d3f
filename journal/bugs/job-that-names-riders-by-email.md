# An erasure removed the riders that a job names only by email

**Found by** the work on [second identifiers](second-key-erases-other-riders.md), which left this case.

**Symptom.** A trace had one record with `user.id=r-1`, and twelve that each had only the email address of another rider. Erasing `r-1` removed all thirteen.

**Cause.** Under `user.id` the trace had one value, so it was not shared, and an address did not keep a record from a link of `user.id`.

| Option | Verdict |
|---|---|
| An address always keeps its record | The rider's own address would stay in every ordinary trace. |
| Nine addresses make the trace shared under `user.id` | A rider who invites nine friends would keep the whole trace, with the pickup address. |
| In a trace with nine addresses, keep the records that name exactly one | Chosen. Records without an identifier still go, and so do a list of contacts and a message with a sender and a recipient. |

**Fix.** That rule, for `user.email`, `user.name` and `user.hash`, each by itself. Sessions and devices are left out, because one person has many. Rounds already stored no owners for such a trace, so discovery decides, and writes the shared keys into three spare bits of the link tombstone. Ingest takes them from the batch, and an export from the link rows.

**Test.** `TestErasureKeepsRidersThatAJobNamesOnlyByEmail`, on segments and on shards, for stored records, later arrivals and an export.

**Cost.** A record does not say whose address it has, so no rule is right for both a job and an invitation. In a trace with nine addresses, a record with only the rider's own now stays, unless the request names that address too.

**The rider's own address.** [An attempt](own-address-in-a-job.md) to take it from a record with both the ID and the address removed other riders' records.

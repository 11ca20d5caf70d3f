# Another erasure removed the only evidence of a rider's link

**Found by** the independent check of the core.

**Symptom.** A record names a rider under a later alias and mentions an inviter. After the erasure of the inviter, and then of the rider, the address in the same trace stayed. Two siblings showed in the test: the erasure of a session did the same, and a job of nine riders lost its summary, because the rider of the removed record no longer counted.

**Cause.** A backfill writes no link rows, and a store [derived links](../decisions/derived-links.md) only for the subjects that were erased already.

| Option | Verdict |
|---|---|
| The backfill writes link rows | It would also cover retention, but needs a row for every trace of a common key, and every removal would have to wait for it. Not built. |
| Append the missing link rows to a partition log at the removal | An erasure would then wait for ingest, as on a full disk, and a new link row does not know the rounds of its records. Not built. |
| Keep them in the ledger | Chosen. |

**Fix.** The store queues a derived link for the other subjects too, unless a link tombstone under `user.id` has already taken all linked records. The leader keeps those that have no link row, by subject and by trace. The discovery of such a subject turns them into link tombstones and deletes them, and every search counts them towards a shared trace.

An erasure can be discovered between the lookup of the store and that command. So the command skips the subjects that were erased meanwhile, and the store looks them up again afterwards and settles them as ordinary derived links.

**Cost.** Not measured under load. Only clusters with a rule change or an upgrade pay it.

- Three ledger keys of about 55 bytes for each retained link, for the retention. The erasure of a `user.id` leaves none; that of only a session or a device can leave one for each other identifier of each trace from before the change.
- Such an erasure waits for one more read of link rows.
- The discovery of a subject with retained links probes every row shard.

Retention lost such links too, which has [its own fix](retention-loses-alias-link.md).

**Tests.** `TestErasedRecordKeepsTheLinksOfItsRidersUnderALaterAlias`, `TestLedgerRetainsALinkUntilItsErasureOrExpiry`, `TestLinkOfASubjectThatIsErasedDuringItsRetentionGetsATombstone`.

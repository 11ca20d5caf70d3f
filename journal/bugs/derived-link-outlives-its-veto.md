# A derived link outlived its veto, and erased another person's trace

**Found by** the seeds 2001111, 2001336 and 2000542, which failed in 10, 5 and 5 of 20 runs each.

**Symptom.** After the loss of both storage replicas, acknowledged records that name nobody were absent or dropped on arrival, although their trace was that of a rider who was not erased.

**Cause.** Each of the nine histories that we read had one batch with an identity and a mention of somebody else, whose erasure was filed shortly before the loss. The spill removed the mention, and replicated its derived link to the controllers. That link had only what the removed record named. The veto was in the link row of the batch, which storage took and lost before the discovery. The leader then resolved the link, found no identity, and appended an erasing link tombstone. The riders of a shared trace were lost in the same way, and so was the veto of a retained link. The check was right.

The first guess, that the loss had taken an identity of an earlier batch, was wrong: the check excuses that.

| Option | Verdict |
|---|---|
| Discard the derived links of mentions after a loss | An unvetoed mention would no longer link. `lost-link-row-of-a-lone-mention` requires that it does. Not built. |
| Queue a second link when the sweep passes the link row | The two can reach the leader in different calls, and the mention comes first. Not built. |
| Copy the identity into the link | The leader takes that list as a current reading, so a rule change could not withdraw it. Not built. |
| Look the link row up while the record is removed | That nests two read locks of one segment, between which a patch can wait. Not built. |
| **Add markers when the group of links is closed** | Chosen. |

**Fix.** Before a group is replicated or written, the queue reads the link rows of its traces in its own store; a build reads those of its builder. Each link gets their shared markers, and a late marker for a vetoing identity. Every release reads that marker as a veto and withdraws it with its identity, so it needs no cluster version.

**Cost.** One lookup by trace for each group in a spill, and after a rule change in a storage replica, where it has since become [unconditional](diverged-storage-derives-a-link-without-its-veto.md). A build that removes a naming record passes over its link rows once. Not measured under load.

**Limit.** An identity that is in no link row of that store still goes with its batch: one under an alias that was added later, or one of another partition.

**Tests.** The five scenarios `lost-veto-*` and `lost-riders-of-a-shared-trace` failed in every run before the fix.

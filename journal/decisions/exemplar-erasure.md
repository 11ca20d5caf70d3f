# Erasing an exemplar without its data point

## Problem

An SDK attaches the attributes that a view drops, such as `user.id`, to exemplars. Erasing a rider who made 1 of 4,001 requests removed the whole histogram, and dropped each later point that repeated the exemplar. Until then an erasure only ever removed whole rows.

## Options

| Option | Result |
|---|---|
| Strip subjects from all exemplars at ingest | Loses data of riders who were never erased, and does nothing for stored segments. Not built. |
| Store each exemplar as a row | Needs a new format, a join on every read and a migration. Not built. |
| Mark exemplar subjects in the subject index | A new format; old segments would still need the next option. Not built. |
| Keep the index, and decide on the confirmed row | Chosen. No format changes, and rows without a match run the same code as before. |

`Row.Subjects` still has the subjects of exemplars, so every index, old ones included, finds the row. `View.RemoveErasedExemplars` then matches each exemplar alone, and the remainder again. In a segment the edit is applied to the decoded page, which both the mask of a scan and the scrub read, so they cannot disagree.

## Traps

Three places took "no row was removed" for "nothing changed", and would have kept the exemplar's bytes: the leader reused the payload of a forwarded batch, an export reused an encoded block, and a scrub skipped the page. A backfill decided from the added digests alone, and would have indexed the digest of the removed exemplar.

`eq` on a subject key promises exactly the records that an erasure would remove, so it no longer returns a point that names the subject only in an exemplar. A late point that loses an exemplar is stored, so it counts neither as rejected nor as dropped.

# One rule for links, by level

## Problem

One guess about a word decided four things: removing the record, removing its trace, keeping the record and keeping the trace. On real processes of 0.3.0:

| Trace | Result of the erasure |
|---|---|
| Another rider's, with `Loaded trip for user: {"id":N}` or `user_id > N` | 3 of its 4 records removed by the erasure of N |
| The rider's, with nine such trips | 10 of 11 records kept |
| The rider's, with eight `driver_user_id` candidates | The pickup address kept |
| A job with 49 `Patron(id=N)` | All 49 removed |

[Earlier fixes](../bugs/job-of-probable-riders.md) moved a syntax between classes, and so moved the error to the opposite case. The rule was also spread over the matcher, the tombstone check, ingest and exports.

## Design

`records/link/rule.go` has three functions over an owner list: `DecideLink`, `FindProtection` and `KeepsRecord`. A link tombstone stores the first two results. The level of a value is in its key ID, so no layout changes, and the existing overflow of 8 values for each key ID does all the counting.

### Counting a record once

| Option | Verdict |
|---|---|
| The first mention of a record counts; the others join the service accounts | Built first. Nine service accounts then stop the link of a list element, and in a list of 10 only the first element links. |
| Spread the others over key IDs by digest | The overflow depends on the cluster key, so nobody can predict it. |
| The Nth mention of a record has key ID N | Chosen. An overflow of any of them proves nine distinct values in nine records. It is limited to 32. |

### A mention that arrives after its erasure

With dense numeric IDs and 10 million tombstones this is the usual wrong match. Ingest used to drop the other records of that trace in the same batch, although the identity that vetoes it may be in an earlier batch, on another partition.

| Option | Verdict |
|---|---|
| Keep dropping | Loses acknowledged records of another rider. |
| Look the trace up before the append | A remote call in the tombstone check. |
| Store them, and let the search for the pending marker decide | Chosen. The 200 already waits for that. The records reach a disk for some seconds, and are not counted as dropped. |

A mention that its own batch vetoes leaves no marker, so it costs no search. A batch with a pending marker used to be left out of the flush before a search; it now is only if it can veto nothing.

A vetoed owner must leave the link rows without a trace of its own. The tombstone of a shared trace would insert the shared marker, which for a mention now means "above 8", so a link tombstone has a flag for it.

### Affixed IDs

The plan was to delete variants altogether. That holds for text, where `user_V` is a mention of V. It fails for `user.id=55500001-b`:

| Reading | Error |
|---|---|
| A mention of 55500001 | The erasure of 55500001 removes a third rider's record from every trace. |
| A mention of the whole value | It goes with any rider who shares a trip. |
| Always an identity | `48213007_profile` stays in its rider's own trace. |

So one check remains: an identity keeps no record in the trace of its own stem. The owners that stored pairs of variant and stem are gone. The flag "this marker stands for all later erasures" is replaced by one pending marker for each erasure, up to 8, which is exact.

An export cannot store "this owner and that stem, in one request". Keeping the owner [had failed](../bugs/variants-beyond-stored-records.md), because its erasure alone withdrew parts. The row now gets the stem as its owner, which errs only for a row that has the erased ID with an affix.

### Stored data

The marker for nine "probable" values of 0.3.0 is read as nine mentions, so those traces are now erased. Stored owners can have a mention beside an identity; the veto applies to them only for erasures after the upgrade, because another copy may have applied an earlier one.

## Checks

`TestLinkedRecordsMatchModel` sends 240 random traces in five batches to real clusters, with rounds, an export, the erasures and retries between them. Its oracle states the table without the code. The first oracle was wrong: it expected nine values in a later batch to keep their records, but a trace that is already erased keeps dropping.

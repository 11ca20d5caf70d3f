# Counting the shared traces that an erasure keeps

## Problem

A receipt had `removed_record_count: 1` and nothing else, while ten records with the rider's address stayed in a shared trace.

The first guess was to count the shared link tombstones of discovery. Discovery does not find most shared traces: the ninth value replaces all subjects of a link row, and the rows with displaced subjects expire after 12 hours.

| Option | Verdict |
|---|---|
| Run the dry run at each filing | Reads every trace of the rider twice, about 69,000 traces for each of 20,000 requests a day. |
| Keep the subjects of shared traces in link rows | Unbounded rows, retained for 30 days. |
| Count the removed rows that lack their owner | Also counts rows that are not regrouped, and rounds without owners. Those counts are lost in a restart. |
| Derive the link of such a row, and count its link tombstone | Chosen |

A store already queued that link, and committed it in every cluster that has had a rule change or an upgrade. Only a shortcut skipped it otherwise. A shared trace now needs a tombstone for each erasure, not one in all. That costs an erasure one more search, and 17 bytes for each such trace and committing copy.

The leader lists the kept traces of each command, and the ledger keeps one key for each erasure and trace until the completion counts them. The number is stored with the count of removed records, under the random ID of the completion, so no later arrival or restore changes a receipt. It is absent if 0, so stored receipts keep their bytes.

A trace with 12 sessions of one rider is shared under `session.id` and erased under `user.id`. It does not count, because nothing of it is kept.

## Undeclared keys

No index has the values of undeclared keys. The dry run searches the records that it reads anyway, where a hit is most likely the person's, and a sample for the case that nothing matches. A key can itself hold an identifier, so parts of it are masked.

## The digest under a merged key

An erasure from before a key merge has no tombstone for the digest under the other key. The backfill removed the records, but `inspect` found that digest on all three nodes.

| Option | Verdict |
|---|---|
| Append a tombstone for the other digest | A record with two riders has four digests, and a derived link does not pair them. A wrong pair erases a bystander for ever. |
| Release every digest of that record under the other key, in that trace | Chosen. The link tombstone of the erased subject removes the same records, so no link is lost. |

If another erasure had removed the naming record before the merge, nothing relates the two digests. That one stays in link rows and owners until they expire, or until the subject is erased again.

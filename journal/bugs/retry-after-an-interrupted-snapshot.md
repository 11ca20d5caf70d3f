# A recovered log confirmed retries of batches that it never had

**Found by** the [stricter checks of the simulation](../measurements/checks-of-lost-batches.md), in 1 of 300 seeds with mostly lost disks.

**How it showed.** A follower was receiving a snapshot when the other two logs were lost. After `recover`, the retries of lost batches got their first answers and stored nothing.

**Cause.** A follower copies the idempotency records of a snapshot before its spill. The recovery [trusts every record of its seed](retry-of-the-tail-of-a-seed.md), on the assumption that the seed has the rows.

**A first fix that was wrong.** The recovery recorded where the log and the spill of the seed ended, and distrusted later records. The independent check of the changes broke that on real processes with a deposed leader, whose uncommitted entries have the offsets of other batches. Of 120 confirmed retries, 63 were stored. And a copied record hid the seed's own one for the same ID, so 20 kept batches were stored twice, which was a regression. No offset separates the two kinds of record.

**Fix.** When the seed opens, it deletes the records beyond its checkpoint, its spill and storage. Its log then supplies its own again, except where the copied spill replaces their rows. Both scripts now hold.

New followers still replayed those replaced entries, and lacked the copied records: 2 of 3 seeds counted 20 of 16 records under another leader. Such a seed therefore truncates its log before it supplies a snapshot. A [restart of the seed](restart-of-a-seed.md) needed another fix.

**Cost.** One write at that start.

**Tests.** `retry-after-a-snapshot-without-its-spill` failed in 4 of 4 seeds before any fix, and `deposed-seed-without-the-spill-of-a-snapshot` with the first. `deposed-seed-with-the-spill-of-a-snapshot` fails in 4 of 4 without the exception for the copied spill. `retry-after-a-snapshot-without-its-log` requires no duplicate there.

For the truncation we made both `deposed-seed` scenarios kill the seed before the retries. The independent check of the changes found that this weakened one: without the deletion it failed in 2 of 12 seeds, down from 8 of 8. They run without the kill again (4 of 4), and the `killed-seed` scenarios run with it.

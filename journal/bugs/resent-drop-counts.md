# A diverged log lost the drop counts that it still had

**Found by** the review of the simulation's checks, which excused them although the manual did not.

**How it showed.** A batch with an erased rider arrived twice in the lost history and once in the new. After the resend, the count was 1 instead of 3, in the simulation and on real processes. Both now count 3.

**Cause.** The counts travelled with the batch, so they were ignored if a retry or a storage replica had stored it first. The entries of retries were not resent at all. By reading, the opposite was possible too: each holder's resend of one arrival counted its newly erased records again.

**Fix.** The drops of each entry are resent under an ID of their own. A resend that is a duplicate counts nothing.

**Cost.** One more entry and idempotency record for each resent entry with drops.

**Entries that have left the log.** A log drops its entries at each cut, and then keeps only a total for each erasure and service. The right count is the sum of both histories' totals less the total at their last common offset, and no disk has that: the restored replica overwrites it with its next drop. So each log replica now also keeps the drops of each entry, as long as its idempotency records, and resends them under the same IDs. That costs one key and value of 74 bytes before compression for each entry, erasure and service with drops. Real processes counted 0 of 60 such drops before, and 60 now. The counts are still lost with the disk of the old leader, because storage has only totals.

**Test.** The scenario `drops-of-a-resent-log` failed in 3 of 3 seeds. The former expected failure `drops-of-a-resent-spill` is strict. The history of every rollback scenario requires all drops of the lost history, unless the old leader is destroyed.

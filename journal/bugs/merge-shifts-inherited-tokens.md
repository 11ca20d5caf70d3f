# A merge indexed the tokens of a resource under the wrong block

**Found by** the change for [large resources](large-resource-stored-per-row.md). It assumed one token list for each dictionary ID, and an older test of merges panicked.

**Symptom.** After a merge, a scrub left the records that had the erased ID in their resource without a key. If the index named a block beyond the dictionary, the scrub marked the intact segment corrupt instead. Both were shown in a store, not on real processes. Release 7554404 has the same code.

**Cause.** A merge can admit a value that the pages of its inputs stored, such as a phone model with one rider in each input. For every later row with it, the writer appended another token list. The lists of all later entries were then too far back, so the subject index named a later dictionary block, in which a scrub found nothing.

**Fix.** A list is added only for a new ID. A backfill compares the index of each merged segment with its dictionaries, and rewrites one that differs, under all tombstones. The upgrade from 7554404 is such a backfill.

**Wrong guesses.** The first tests passed without the fix. A pooled writer remembers values for five minutes, so the merge has to come later. And the repeated values are unharmed, because their rows list their tokens: only later entries are lost.

**Tests.** `TestErasureFindsAResourceAfterOnesThatOnlyTheMergeAdmits`, `TestTokensUnderALaterBlockAreDetected`, `TestBackfillRewritesASegmentWithShiftedTokens`.

**Cost.** A backfill matches the dictionaries of merged segments once more. Until it has reached an affected segment, reads can return such records.

**Unreleased builds.** The independent check of the fix showed the bug on real processes, and its repair by an upgrade from 7554404. Data of the unreleased builds from a74a7bf on already has matcher version 3, so no backfill starts for it. The version rises once for each release.

That part is open (`TestErasureFindsShiftedTokensWithoutABackfill`), and any rule change repairs it. Two repairs were not built. A check in the periodic verification would take days and cost CPU in every cluster. A mark in the ledger that starts one backfill is a second matcher version under another name.

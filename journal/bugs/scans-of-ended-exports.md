# The controller leader decoded every export that had ever existed

**Found by** a review of the code, as a lead of 0.4.0 on growth.

**Cause.** The entry of an export stays for ever, and [has to](../decisions/growth-that-stays.md). The two scans for exports that need link rows decoded each entry and kept it in a map.

**Fix.** They skip a destroyed entry by its bytes, and read those with unresolved downloads by key. The scan still reads each entry. An index of live exports would avoid that, but needs a new key and a backfill. Not built.

**Test.** `TestScansOfTheCatalogKeepNothingOfEndedExports`: 280,000 allocations for 20,000 entries before, and under 20,000 now.

**Cost.** None.

# An export serves linked records whose evidence expired before its lookup

**Found by** an independent tester (a model), on real processes without a fault.

**Symptom.** An alias was added, and a rate-limited export started shortly before its records expired. After the erasure of their rider had completed, it still served about 1,680 of 2,800 linked records.

**Cause.** For records from before a rule change, only the stored records name the subjects of a trace. The export scanned its rows in time and looked their owners up later, when the window had expired. The lookup took the empty result for "no owner". Retention keeps a link only for a trace that still has a stored record, so no later erasure found those rows either.

**Fix.** The scan passes each chunk with a round that precedes its rows. After a lookup that depends on stored records, the holder reads the ledger head, which brings the newest layout, and fails the export if retention has passed that round. The error is that of an export whose rows expire before the scan.

**Rejected.**
- Failing at any expiry since the start. A window expires every hour, so for a whole retention after each rule change a quarter of the 15-minute exports would fail.
- Testing whether the trace still has a stored record. One that arrived more than a horizon later leaves no retained link, and would hide the loss.
- Keeping the window for the export. A rate limit would extend retention without bound.

**Cost.** One read of the ledger head for each lookup, only while records precede a rule change. The round is that of the first window of a target, which has up to a million rows, so a slow export can fail although the remaining rows of that target are newer.

**Test.** The scenario `export-outlasts-aliased-records`, which left 44 rows before.

# A shared trace lost its records after its riders had expired

**Found by** an independent tester (a model).

**Symptom.** An alias made the trace of a job shared, and the records with its riders expired. Erasing its first rider then removed the later summary from the store, or from an export.

**Cause.** Only those records had the ninth value.

- Retention had retained their links, but the search before a filing found a trace only by a link row or by a stored naming record.
- Retention retains nothing for a trace that only an export has, so discovery counted one rider in the pinned link row.

**Fix.** That search now lists every earlier trace that its subjects own, and examines those with a derived link, a retained link or a stored shared marker. A row of an export keeps the shared markers of its trace, and stays despite a link tombstone that they contradict. So does a row whose identity vetoes the mention of that tombstone, if the rules have not changed since the export: an alias that brings such an identity had the same bug.

Retaining links for exports was rejected. It needs a lookup that exports serve, and a lifetime that follows theirs. An export has one copy, so it can decide by itself.

**Tests.** `TestRegressions/owner-outlives-aliased-riders`, `TestRegressions/export-outlives-aliased-*`.

**Cost.** For one retention after a rule change, a filing receives about 45 bytes for each earlier trace of its subjects, and makes one call to each node with stores. The receipt of such an erasure may list the download of a row that has stayed.

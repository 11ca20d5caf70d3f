# A second identifier erased the other riders of a trace

**Found by** the independent check of links.

**Symptom.** A request with a rider's ID and email address removed the spans of 99 other riders in the trace of a billing job.

**Cause.** Protection and sharing were per key. Under `user.email` the trace had one value, and the other spans named none.

**Fix.** A certain `user.id` keeps its record under every key, and a trace that is shared under `user.id` is shared under every key. `link.KeyGroups` holds both rules for ingest, rounds, discovery and exports.

"Shared under any key" was rejected: nine devices, sessions or invited addresses in a rider's own trace would keep all of it.

**Tests.** `TestCertainValuePreventsLinks`, `TestSharedMarkerAppliesToItsGroup`, `TestLinksFollowPeopleAcrossKeys`. The model of `verify` had the old rule, and two of its cases changed with it.

**Cost.** Erasing only an address or a session keeps the records of its traces that have a `user.id`. A job that names its riders only by email needed [a rule of its own](job-that-names-riders-by-email.md).

# A retry erased a shared trace after a loss of links

**Found by** the independent check of the operator's tools.

**Symptom.** A batch has 12 riders and 5 summaries in one trace. Four riders are erased, and `recover` gives up the link shard. A retry of the batch then removes the summaries.

**Cause.** The shared marker was lost, and the records showed only the 8 riders who were left. The retry itself named all 12, but its erased ones became one pending marker, which counted as no value.

**Fix.** A retry that names more than 8 values in a trace, erased ones included, leaves no pending marker. For values in separate batches, a marker counts [as the ninth](retry-erases-old-shared-trace.md) also after a loss of link rows. With 7 or fewer left, an earlier erasure was already free to remove those records.

**Cost.** A retry groups its namings once more. Its records without a rider in such a trace are not counted as dropped.

**Tests.** `TestRecordsReplaceLostLinkRows`, and the trace `retry-of-erased` of `TestRecordsBeforeARuleChangeLinkAndShareTheirTraces`. The reproduction keeps 13 of 13 records.

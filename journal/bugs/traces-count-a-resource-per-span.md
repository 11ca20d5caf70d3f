# Jaeger searches failed under a large resource

**Found by** the independent check of changes, as a lead.

**Symptom.** Among 32,000 spans under resources of 1 MB, searches for 20 or 100 traces took up to 30 s, and ended in 422 or a timeout. By the same limit, a class path of 1,000 JARs allowed 300 spans in an answer or a trace.

**Cause.** A result copied and counted the resource for each row. A page of the search for trace IDs thus held 32 spans, and the traces exceeded their 32 MiB.

**Fix.** The search for IDs returns rows without content. A result of whole traces holds each resource above 4 KiB once, and its frames group the spans by resource. Where a copy for each span would exceed 32 MiB, the answer is grouped too. Those searches now take 0.2 to 1.4 s.

**Rejected.** Sharing in native pages. Their JSON repeats the resource, so a page could reach 10 GB.

**Tests.** `TestTraceCountsEachLargeResourceOnce`, and `TestJaegerSearchUnderLargeResources` on real processes.

**Cost.** One hash and one comparison of a large resource for each span, in place of a copy. The spans of a grouped answer, which was an error before, are oldest first only within their resource. The classic API repeats a resource for each trace: 100 MB for those 100 traces. A scope still counts for each span, and the service graph still receives the resource with each page, which took 4 s there.

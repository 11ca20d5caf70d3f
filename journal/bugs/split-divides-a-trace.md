# The split of a request divided its traces, and stored half of an undecodable one

**Found by** an independent tester (a model), on real processes, before any release had [the split](../decisions/split-at-the-node.md). Both cases passed with a request within the limits.

**Symptom.** A request of 250,000 other logs began with a mention of an erased rider and an unnamed log of that trace, and ended with the identity of another rider in it. The unnamed log was erased. So was that of a trace whose nine identities came at the end. And a request whose last record was truncated got a 400, with 125,000 records stored.

**Cause.** The halves were ranges of indexes. A veto or a ninth identity counts only in the same batch or an earlier one. A part was first parsed when those before it were stored.

| Option | Verdict |
|---|---|
| Order the records by the first index of their trace | Not built. It keeps resources together, but needs a map of up to 3 million traces. |
| Hash the trace ID field in each pass over the request | Built first. It needs no memory, but misses a trace ID in an attribute or a body. 5 million logs took 15.6 s. |
| **Hash the resolved trace once, and keep 4 bytes for each record** | Chosen. They took 9.8 s, and 1.5 million logs in traces of five 2.2 s. One run each, on 4 cores for three nodes. |

**Fix.** The ranges are over keys whose high bits are that hash, and are halved at a bit, so a trace is divided last. The node parses the whole request, without keeping rows, before it stores a part.

**Cost.** Two more passes over an oversized request. Its traces are spread over the parts, so each part can have all its resources. The keys depend on `ResolveTraceID`: a release that changes it must keep the old rule for them, or the retry of a partly stored request conflicts with its parts.

**A trace that exceeds a limit by itself** is divided by index. With the veto after 250,000 unnamed logs, all of those were erased on real processes, and none with the veto first. Each of its parts now carries [the evidence of the trace](../decisions/evidence-of-a-divided-trace.md), and that entry has the cost and what remains. `TestEachPartOfATraceHasTheVerdictOfTheWhole` and, on real processes, `TestPartsOfAnOversizedTraceGetTheVerdictOfTheWhole` replace the expected failure, which asked for one part.

**Tests.** `TestSplitKeepsTheRecordsOfATraceInOnePart`, `TestSplitStoresNothingOfAnUndecodableRequest`, `FuzzSliceRecords`.

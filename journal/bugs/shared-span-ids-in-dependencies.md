# The service graph omitted calls of Zipkin tracers

**Found by** the independent check of clients and connectors.

**Symptom.** Of `edge -> trips -> payments`, `/jaeger/api/dependencies` had only the first call.

**Cause.** The client span and the server span of a Zipkin call have one ID, so one replaced the other in the join.

**Fix.** Server spans have keys of their own. One is the child of another span with its ID, and the preferred parent of the spans below.

**Test.** `TestDependenciesCountCallsWhoseSpansShareAnID`. The reproduction now gets both edges with 50 calls.

**Cost.** The scan also reads the span kind.

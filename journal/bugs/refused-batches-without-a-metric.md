# A gateway discards every batch, and nothing alerts

**Found by** an independent tester (a model), with a real Collector.

**Symptom.** The 400 for `X-Scope-OrgID` was in no metric and no log, and neither was the 404 of a wrong endpoint. A Collector discards a batch on both.

**Cause.** Both responses precede the ingest handler, which has the counter of rejected batches.

**Fix.** They count as refusals of the scope `ingest`, with the reasons `tenant` and `path`, so the alert for refused senders fires and the node logs them. A request without a route counts if it is a POST of protobuf, or its path ends in the name of a signal.

**Tests.** `TestTokenExpiriesAndRefusalsAreExported`, `TestGRPCProbesNeedNoTokenAndExportsNoOtherTenant`.

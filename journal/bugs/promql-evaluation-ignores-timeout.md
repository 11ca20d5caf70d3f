# PromQL ran far beyond its timeout

**Found by** the independent check of queries.

**Symptom.** Two `quantile_over_time` queries over one series of 300,000 samples never answered, and held both slots of the node after their clients had left.

**Cause.** The engine checks its context, and its sample limit, once for each series. Within a series it calls the function at every step.

**Fix.** Each function of a range vector in `promql.FunctionCalls` is wrapped. From 64 samples in the range, or with a histogram, the wrapper checks the context of the query, and the size of the histograms that the series has produced. It finds the query by the address of the call's arguments, and fails by a panic with an error, as the engine's own functions do.

**Rejected.** A limit on steps times samples: it would refuse cheap functions over long ranges, which finish today. Abandoning the goroutine frees the slot but not the CPU.

**Test.** `TestExpansionOfRequestsIsBounded/RangeFunction`. It also fails if a new version of the engine stops using that table.

**Cost.** One map lookup for each step with a large range.

**Still open.** A label matcher of a selector cannot be interrupted within one label value.

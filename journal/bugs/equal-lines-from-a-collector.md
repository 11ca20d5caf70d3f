# Equal log lines that a Collector had converted were lost

**Found by** the independent check of clients and connectors.

**Symptom.** A Fluent logger sent 20 equal lines through a gateway that was offline for a minute. All were acknowledged, and 2 or 3 stored.

**Cause.** A line older than a minute counted as [repeated](equal-log-lines-across-faults.md) only with `telemetry.sdk.language`. Lines from another protocol have no resource. By reading, a clock of whole seconds also gives equal lines that are more than 0.7 s apart without any queue.

**Fix.** A `User-Agent` with `OpenTelemetry Collector` or `otelcol` is the same evidence of a backoff. For its lines of a whole second the interval is 1.5 s, because its default backoff is at least 2.5 s.

**Rejected.** Removing the age limit: scripts with fixed times retry at once.

**Result.** The reproduction stores 20 of 20.

**Test.** `TestEqualLogLinesThatACollectorHasConvertedAreAllStored`.

**Cost.** One bit between nodes. A Collector with a shorter backoff can store such a line twice after a lost 200. A distribution with another `User-Agent` has the old limits.

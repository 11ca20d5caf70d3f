# A trace ID in text gave no trace, or the wrong one

**How it showed.** An independent tester (a model) found it on real processes. Three cases. Logs with the trace ID as an attribute or a JSON field, as pino and winston write it, kept an address after the erasure of their trace. So did logs with the 16 hex digits of a 64-bit ID in the protobuf field. And `no-trace`, or 16 zeros as text, joined unrelated logs in one trace, which one erasure removed.

**Cause.** Only the field of OTLP counted, and the parser examined it only if it had neither 8 nor 16 bytes.

**Fix.** `otlp.ResolveTraceID` decides on the parsed row, for every signal and encoding, and the leader logs the result. The scan of the upgrade does the same for stored records. See [the decision](../decisions/trace-of-a-record.md).

**Test.** `TestTextWithTheLengthOfABinaryTraceIDIsRead`, `TestTraceIDOfAnAttributeOrAFieldIsRead`, `TestRandomTraceIDOf64BitsIsNoPlaceholder`, `TestFollowerGetsTheResolvedTraceID` and `TestUpgradeGivesStoredRecordsTheirTraces`.

**Cost.** Such a record now shows the `trace_id` field in queries and exports, and its batch is logged as rows instead of as its gzip body. [The measurements](../measurements/matcher-version-5.md) have the time.

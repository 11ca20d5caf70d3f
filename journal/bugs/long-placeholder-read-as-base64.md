# A placeholder of 22 characters in the trace ID field is one trace

**Found by** an independent tester (a model), on real processes and without a fault.

**Symptom.** Logs outside a trace have `no-active-span-context` in the field `traceId`. The erasure of one rider removed 5 of 5 unrelated logs with that text, and dropped a later one. And `unknown-trace-id` was stored without a trace in protobuf, but rejected in JSON.

**Cause.** 22 characters are base64 for 16 bytes. Only the reader of attributes refused a phrase. For the field, a placeholder had at most 10 characters.

**Fix.** `decodeIDText` has that condition for every source, and `isPlaceholderID` accepts a phrase of any length. A text of letters that is no phrase stays rejected, because it can be a generated ID that links logs.

**What it does not reach.** Such logs that are already stored have 16 bytes like those of any ID, and share their trace until they expire. Later logs no longer join it. On a store of 0.4.0, after the scan of the upgrade, an erasure removed 5 of 5 unrelated ones. A log whose sender has those 16 bytes as its ID is stored alike and needs the opposite result. A guess from their base64 was not built: it would test every binary ID, and take some real ones out of their trace. `TestStoredPlaceholderInBase64IsNoTrace` is expected to fail.

**Test.** `TestLongPlaceholderInTheFieldIsNoTrace` failed before the fix. `FuzzParse` and `FuzzConvertJSON` ran after it.

**A first version was wrong.** It took every phrase for a placeholder, as the reader of attributes did. 92 of 4 million random IDs in base64 are phrases, and would have lost their trace. A phrase that an encoder can have written must now also contain `trace`, or have one letter case after its first character: `TestBase64WithFewCapitalsIsATrace`.

**Cost.** By arithmetic, under 1 in 10 million IDs in base64 without its padding now has no trace. The condition runs only for an ID that is not in the form of OTLP.

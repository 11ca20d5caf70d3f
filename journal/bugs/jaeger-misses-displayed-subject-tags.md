# Jaeger found no trace for a displayed array or byte string under a subject key

**Found by** an independent tester (a model).

**Cause.** The search looked up the displayed JSON or base64 in the subject index, which has the elements of an array and the text of bytes. `maxDuration` also missed a span of exactly that displayed duration, because the display omits nanoseconds.

**Fix.** A value that starts with a bracket, has base64 padding or is a special double is compared with the tag in a scan ([later also looked up](jaeger-skips-the-lookup-of-text-ids.md)). Base64 without padding can also be a text ID, so it is looked up first, and scanned if that finds nothing. `maxDuration` includes its whole microsecond.

**Rejected.** Scanning for everything that can be base64: most IDs of 8, 12 or 28 characters can.

**What remains.** Bytes whose base64 has only digits and `a` to `f`, or equals the text ID of another matching span, are missed.

**Test.** `TestCompatibleAPIsFindWhatTheyDisplay/JaegerSubjectKeys`.

**Cost.** A search for an absent ID that can be base64 scans its time range.

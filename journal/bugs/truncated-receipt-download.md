# A truncated download of receipts succeeded behind a proxy

**Found by** the independent check of clients and connectors.

**Symptom.** Behind nginx, `receipt download` exited with 0 after 1,499 of 40,000 receipts, when the controllers lost their quorum.

**Cause.** The node reports a late error by closing the connection. nginx speaks HTTP/1.0 to it, where that is the normal end of a body. Export parts have a digest, and other answers are one JSON value.

**Fix.** With `end_marker=true`, a complete body ends with an empty line. The Go client and the console ask for it, require it and remove it.

**Rejected.** Checking the last line end, since a cut can follow one. A marker in every answer, which would break parsers of the released format.

**Test.** `TestDownloadReceiptsFailsForEachTruncationByAProxy`. The reproduction now exits with 1.

**Cost.** One byte and one header. Other clients must ask for the marker.

# Equal log lines of one millisecond were taken for retries

**Found by** the independent check of clients and connectors (`equal_log_lines_stored_once`).

**Symptom.** The Node.js SDK with `SimpleLogRecordProcessor` logged one line 20 times in a loop and got 20 answers of 200. Between 5 and 11 records were stored.

**Cause.** Without an ingest ID the payload is the ID. A timestamp was assumed to make a record unique, but that clock has milliseconds. The span ID of a log record does not make it unique either.

**No exact fix exists.** The same bytes can be a retry or a second emission, and only an ingest ID tells which. Storing both keeps confirmed data; storing one avoids duplicates. Timing separates nearly all cases: the stock exporters wait about a second or more before a retry.

**Fix.** An equal payload is another batch if all of this holds: it has only log records with one time, which is a whole millisecond and within a minute of now, and it arrives in the second of the first arrival or the next. It is stored without an idempotency record.

**Rejected.** Never deduplicating such payloads: every retry of a Node.js service after a timeout would be stored twice.

**Tests.** `TestEqualLogLinesOfOneMillisecondAreAllStored`. `TestEqualLogLinesThatArriveLateAreAllStored` is the expected failure for what remains: equal requests that a queue delays or spreads out.

**Cost.** A true retry of such a payload within one or two seconds is stored twice.

# Equal log lines of one millisecond were taken for retries

**Found by** the independent check of clients and connectors.

**Symptom.** The Node.js SDK with `SimpleLogRecordProcessor` logged one line 20 times in a loop and got 20 answers of 200. Between 5 and 11 records were stored.

**Cause.** Without an ingest ID the payload is the ID. A timestamp was assumed to make a record unique, but that clock has milliseconds. The span ID of a log record does not make it unique either.

**No exact fix exists.** Take two histories. In one, a sender emits a record, its response is lost behind a proxy, and it retries after the time T. In the other, it emits two equal records that arrive T apart. The node receives the same bytes at the same times, so it stores the same number in both, but the right numbers are 1 and 2. Only an ingest ID separates them. That also holds for records without a time and a span ID, where equal payloads are usual and every arrival is stored. For the others, timing separates nearly all cases.

**Fix.** An equal payload is another batch if all of this holds: it has only log records with one time, which is a whole millisecond and within a minute of now, and it arrives within 0.7 s of the last equal payload that this leader has stored. It is stored without an idempotency record.

**Wrong guess.** The first fix used the arrival second of the idempotency record, a window of one to two seconds. The Node.js exporter retries after 0.8 to 1.2 s, and the independent check of the core found 18 of its 20 retries stored twice. The leader now keeps exact arrival times in memory, by payload digest. Each repetition extends the window, so that a long burst is stored whole.

**Rejected.** Never deduplicating such payloads: every retry of a Node.js service after a timeout would be stored twice.

**Tests.** `TestEarliestRetryOfALogLineIsStoredOnce`, `TestEqualLogLinesOfOneMillisecondAreAllStored`. `TestEqualLogLinesThatArriveLateAreAllStored` is the expected failure for what remains: equal requests that a queue delays or spreads out. `TestRetryOfARecordWithoutATimeIsStoredOnce` is that for the opposite error.

**Cost.** A true retry of such a payload within 0.7 s is stored twice. An equal line after a longer pause counts as a retry. So did one [after a 503 or a change of leader](equal-log-lines-across-faults.md).

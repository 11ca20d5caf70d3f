# A token limit charged the estimate of a request

**Found by** an independent tester (a model).

**Symptom.** At a limit of 100 records a second, one batch of 100 records of 30 KB, or one invalid body of 3 MB, locked the token out of the other nodes for 199 s. On the first node it could then send 19,900 records in 5 s.

**Cause.** A node leased one record for each 150 bytes from the shared bucket, and kept the excess in its own balance. A request with a permanent error kept its whole estimate.

**Fix.** An estimate is at most 1 s of the rate, or the records of the previous request. A request that stores nothing is refunded. From cluster version 3 on, an error above 0.5 s of the rate goes to the bucket, in either direction, so a batch of many small records also delays the other nodes.

**Second attempt.** The first sent the whole of an underestimate to the bucket. The balance of the node then admitted further batches at their low estimate: 1,300 records in 5 s. It now pays first.

**Option that lost.** Charging only afterwards admits any number of concurrent requests.

**Cost.** One call to the node of the bucket before the response of a request whose estimate was that wrong. Tokens without a limit are unaffected.

**Test.** `TestLimitChargesTheRecordsOfARequestInsteadOfItsEstimate`, `TestUnderestimatedBatchesUseUpTheLeasedRecords`.

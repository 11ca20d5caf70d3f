# After a partial loss, retries got 503 for over a minute

**Found by** the independent checks of the core and of the final code, in four `salvage` histories.

**Symptom.** `recover` had given up damaged pages. Retries of older batches got `restoring its limit of 4 batches` until 57 and 96 s after the last fault.

**Cause.** A node ran four [restorations](retry-of-a-partly-lost-batch.md) at a time, because each held a part of the admission window. A batch that lacks a record with a trace ID, as most do after some erasures, must wait until discovery has passed the ledger head. It kept its slot meanwhile. In an instrumented history, 933 restorations took 1,289 s: 1,184 s for that wait, and 43 s for their scans.

**Wrong guess.** The earlier entry blamed the cut that each scan forced. Removing it did not end the stall.

**Fix.** A restoration leaves the admission window, and any number wait together. Their memory is limited to a quarter of the budget, unless there is only one. That now includes the rows of a gzip body, which only its leader had counted. Four scans run at once. The first scan of a restoration waits for at most 1 s and the later ones without a timeout, so an overload discards no finished scans.

**Result.** Before, a history had 929 failed requests more than 25 s after the last fault. Two with the fix had none, and no other violation. A later one, at a load average of 55, had retries of 84 batches fail at the limit of 4 scans until 66 s after the last fault. That is open and was not repeated.

**Tests.** `TestRestorationsWaitForTheDiscoveryOfLinksTogether`, `TestRestorationsStayWithinTheirShareOfTheBudgetAndTheirScanLimit`.

**Cost.** A gzip body with an ingest ID is decompressed once more for its restoration. One that needs more than 64 MiB gets 503 until no other is in progress on its node.

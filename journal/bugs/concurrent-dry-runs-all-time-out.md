# Concurrent dry runs all timed out

**Found by** an independent tester (a model).

**Symptom.** Of 24 dry runs at once on a node with two cores, none had a response within 40 s. That held for a rider with 300,000 traces, and for files of 10,000 rows.

**Cause.** Nothing bounded the requests that count. They shared the cores, and each delayed erasures while it ran.

**Fix.** A node counts for one request on every second core, and for at least four. Another waits 10 s, before it registers as a reader, and then gets a 503, which the command line retries. For that rider, 4 requests now succeed within 24 s, and 20 are refused after 11 s.

**Test.** `TestDryRunsBeyondTheSlotsOfANodeAreRefused`.

**Cost.** Four long requests keep a small dry run on the same node waiting. Filings take no slot.

**Open.** One request that counts 10,000 rows took 90 s alone on those shared cores, so the four that were admitted still exceeded that timeout. The command line and its [pages](dry-run-of-a-file-times-out.md) avoid that.

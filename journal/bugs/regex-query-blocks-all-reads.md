# One regular expression blocked all reads

**Found by** the independent check of queries.

**Symptom.** `[A-Za-z0-9+/]{1000}==` over eight records of 4 MB made trace lookups fail for 70 s, long after the client had left.

**Cause.** A turn of a worker ends only between pages, and `regexp.Match` cannot be interrupted. The workers held every page buffer.

**Fix.** A scan counts bytes times instructions. At each 2^19 it checks its context and, if no turn has ended on the node meanwhile, lends its turn and a buffer to the waiting workers. A match above 2^23 reads through `MatchReader`, which stops early. The result of such a match is arbitrary, so the turn and the scan then fail before a row is sent.

**Rejected.** Cancellation alone still blocks the node for 30 s at each request. One buffer reserved for lookups leaves all other scans blocked. `MatchReader` for every text loses the literal prefix and the backtracker.

**Tests.** `TestExpansionOfRequestsIsBounded/Regex`, `TestInterruptedMatchFailsItsScan`, `TestMonitoredMatchEqualsPlainMatch`.

**Cost.** A text above about 400 KB, for an expression of 20 instructions, is matched more slowly. Twice as many workers as the node has can wait with a decoded page. Beyond that a slow match keeps its worker until its query ends.

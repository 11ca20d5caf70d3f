# Drop counts lost a service name when the leader changed

**Found by** `TestConsoleGivesEvidence`, which failed once under load.

**Cause.** A service name can hold a subject, so it stays in the memory of the node that dropped the record. Only the present leader was asked.

**Fix.** The node that answers asks the collectors for the names that the leaders lack. Each checks its names against the same ledger head. Replicating the name would put it into the log. The test also sent its replay before the completion, when a partition may still store the record and scrub it; it now sends it afterwards and expects the same.

**Test.** `TestDropsKeepTheirServiceNamesWhenTheLeaderChanges`.

**Cost.** While a service is unnamed, a request for drops calls each collector, and a silent one delays it by up to 3 s. A restart of that node still loses the name until the next drop.

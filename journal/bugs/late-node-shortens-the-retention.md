# A node that started after a recovery of the controllers shortened the retention

**Found by** an independent tester (a model), on real processes. The other three symptoms were found by reading, and shown in simulation.

**Symptoms.** With a `retention` of 90 s and a survivor that had been down for 100 s, all 20 new records vanished at an age of 24 s when a query node started that only the lost controllers knew. Likewise, a naming record no longer linked a record that arrived 40 s later, a receipt omitted a download, and `linked_since` was too early after a rule change.

**Cause.** The recovered cluster ran on the uptime of the survivor. The first heartbeat of that node raised it to that of the lost history, so everything stamped since the recovery aged at once.

**Fix.** The leader [commits the jump](../decisions/uptime-jumps.md) first. It extends the retention, the horizon of link rows and the delay of a rule change by its length, and schedules the final lookups of downloads again. It needs cluster version 3.

**Cost.** After such a jump of length S, records stay up to S longer, for 1.1 times the sum of the retention and the horizon. A rule change within 1.1 horizons after it gives a `linked_since` that is up to S too late meanwhile.

**Tests.** The scenarios `record-through-an-uptime-jump`, `link-through-an-uptime-jump`, `download-through-an-uptime-jump` and `rule-change-before-an-uptime-jump`. Each failed without its part of the fix.

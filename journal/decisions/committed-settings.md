# One node's file deleted every record

**Problem.** `retention: 720s` on one node applied to the cluster once that node led the controllers. Stores and collectors also expired by their own files.

| Option | Verdict |
|---|---|
| Refuse a node whose file differs | A typing error becomes an outage, and a change needs a full stop |
| Follow most files | A shared file with the error still deletes. Chosen for the settings that delete nothing, so editing the file keeps working |
| Commit the values, and change them by command | Chosen for the retention, the link horizon and the copies |
| Restart the nodes at a change | It would stop ingest and fail exports, so the roles read a function |

Formation and upgrade share one rule: the largest value of the controllers, with no expiry until all have reported. The settings travel in the cluster map, so recovered controllers adopt them from the nodes.

**Two hazards, found by reading.** An isolated node learned the uptime before the map, and so could expire by a retention that had been raised meanwhile; the map now comes first. After a raise, code that subtracts the retention from the uptime would take deleted records for present; the cutoff now stays until the new retention reaches it.

**A wrong guess.** `matching` first followed the controllers alone. An existing test has the keys of other parties only on the data nodes, and lost a driver's record. Most other nodes now decide if the controllers have no rules.

The options were not measured.

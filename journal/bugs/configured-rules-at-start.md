# Configured rules came too late, or stopped an upgraded cluster

**Found by** the changelog, which told operators to hold their senders back, and by the independent check of the operator's tools.

**Symptoms.** After a start with new `other_party_keys`, the first batches lost that party's records in erased traces. A file of e9dc277 that gave `email` to its own key stopped every node after the upgrade.

**Causes.** Controllers added the configured rules in the background, while the partitions already ran. The file was checked against the default rules, which an upgraded cluster need not have.

**Fix.** With rules that keep records, each node adds them before it starts its replicas. A file that only the default aliases contradict is left to the ledger. If that refuses it too, the controller exits with the same message as before.

**Tests.** `TestConfiguredRulesPrecedeTheFirstBatchOrStopTheNode`, `TestLoadLeavesADefaultAliasOfAnotherKeyToTheLedger`.

**Cost.** A restart of all nodes that adds such a rule takes 4 heartbeat intervals longer, and [skips sequences](sequence-reuse-after-rollback.md), because no node has reported yet.

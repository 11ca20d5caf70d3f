# The rules of a configuration file were ignored

**How it showed.** An independent tester (a model) found it on real processes. In two cases a rider's record stayed, or a driver's went. One alias that contradicted the ledger made each node log an error and skip its whole file, while the configuration was `consistent`. And aliases that only the data nodes had were committed as a digest, but added by no node.

**Cause.** A refusal stopped the node only if the file also contradicted the default rules. A data node added its rules only if they kept records.

**Fix.** Both special cases are gone. Every node adds the rules that the majority has, and exits if the ledger refuses them. It checks them against its own copy first, so a rolling restart ends at the first node. Adding the compatible part lost: the moved alias would still match another key than the file says.

**Test.** `TestDataNodesAddTheirAliasesAndRefuseAConflictingOne`.

**Cost.** A node whose file has such a conflict no longer starts, also at an upgrade. The error names the alias.

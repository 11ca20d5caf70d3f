# A running export failed when its holder restarted

**Found by** an independent tester (a model), as a contradiction: the page on stopping nodes says that exports are only unavailable meanwhile.

**Cause.** The filters and the offsets of an export were only in the memory of its holder. A filter can name a person, so it may reach no disk (I10).

| Option | Verdict |
|---|---|
| Write the request to a file that erasures scrub | Not built. A regular expression or a substring can hold a part of an ID, which no matcher finds. |
| Encrypt it | A key that survives the restart on that disk decrypts it after an erasure too. |
| Continue from the finished parts | Not built. A scan delivers in no order, so it would need the position of each written row. |
| **Keep the definition in the memory of the controllers, and write everything again** | Chosen. |

**Fix.** The holder sends the request, the offsets and the sources of its plan to all controllers before the 202, and again every 2 s. After a start it fetches them, and plans the same offsets with the current tombstones, links and layout, as a new export would. The pin of the first attempt has kept its links. A new plan takes expired rows for absent, so `inheritSources` fails it wherever the first plan would have failed. A status waits for this step, because an absent export used to prove a loss. The catalog counts the restarts, so an export that kills its holder ends after five.

**What remains.** If the holder and every controller lose their memory together, as a single node does, no copy of the filters exists, and the export fails.

**Cost.** One call to each controller at the creation, which waits up to 1 s for a silent one, and one every 2 s. Filters are in the memory of the controllers until the export is ready. It needs cluster version 3.

**Tests.** `TestHolderRestart`, which asserted the failure; `TestScanOffsetsFailsIfMatchesExpireBeforeTheyAreRead`; the scenario `export-across-restarts-of-its-holder`; `TestExportContinuesAfterRestartsOfAllNodesInTurn` on real processes.

## A sender with a short retry at an isolated node

The other half of that report was a sender that drops batches if it retries for under 15 s. Such a batch has no 200, and no node can give one: an isolated node has one disk, and a success needs two. The node can only return the sender to its balancer early. [It closes the connection](isolated-node-behind-a-load-balancer.md) with its first 503, after at most 5 s, and was not ready after 2.4 to 3.4 s. Any lower bound refuses batches in each ordinary election, which the same 5 s cover. A sender that knows only that node, or whose balancer picks it again, cannot be helped by it at any bound.

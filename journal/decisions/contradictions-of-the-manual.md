# Twelve contradictions of the manual

An independent tester (a model) listed twelve pairs of pages that promised different things. The stronger promise stands unless it is impossible.

| Stronger promise | The other page | Result |
|---|---|---|
| Linked arrivals are dropped for 12 hours after the completion | After the search | A bug, [fixed](../bugs/links-expired-at-a-late-completion.md). |
| An export keeps every unerased record | It withdrew rows with affixed IDs | A bug, [fixed](../bugs/export-withdraws-an-affixed-id.md). |
| The exports of a stopped node are only unavailable meanwhile | A running one fails | [It restarts](../bugs/export-fails-with-its-holder.md) with the same records. |
| An erasure takes about a minute | Minutes behind a burst or a very large erasure | The bound cannot hold for work of any size: 4.5 million traces are 4.5 million link tombstones on every node. The runbook names both cases, which stay known issues. |
| Records that name only someone else stay | A mention goes with the trace | Impossible beside the erasure of linked records. `trip for user: {"id":7}` is another rider in one history, and the erased rider's trip, with the address, in [another with the same bytes](limits-of-matching.md). An identity always keeps its record. |
| With three copies, two lost disks lose nothing | The newest seconds of a log are lost | Impossible while a 200 means two disks: those two can be the lost ones. Waiting for all three logs would stop ingest whenever one is down. |
| A failing search for a late link fails only the reads of its trace | A read barrier fails all | Impossible in the two cases of a barrier. Controllers that may have been rolled back do not know which traces they have lost, so any row may be one. Beyond a million open entries, bounded memory leaves the choice between that and refusing the batches. |
| A blocked erasure lacks only its proof | Linked records stay readable | It holds for an absent node: `TestLinkedRecordsAreDroppedForOneHorizonAfterALateCompletion` counts while one blocks. While the links cannot be read, a linked row and an unrelated one have the same readable bytes, and only failing every read would hide it. |
| `reference` loses every value of its request, and no response echoes one | Numbers under 6 digits stay, and service names are shown | `CASE-1042` for the rider 1042 is usually chance. `CASE-[subject]` between `CASE-1041` and `CASE-1043` would then disclose the value that the plain text does not. A service name is read from records, and is hidden once it may hold an erased subject; before that, nothing marks a part of it as a person. |
| No promise depends on a clock | Two restores of one backup do | Impossible. They have the same file and no shared disk, so only a clock can order their sequences. |
| The configured rules apply before a node serves | They wait for a majority | It holds for the rules whose order matters: exemptions and keys of other parties. The others apply to all stored data and all earlier erasures whenever they arrive, so no result depends on it. |
| Only `idempotency/` may be deleted | `recover` also asks to delete a storage replica that cannot be opened | An instruction, and no promise. The runbook now names both. |

# Late links are refused for a node whose reserve they use

**Problem.** A sender can make every node store 26 to 55 bytes a trace for 13 hours, and a full disk on one node blocks all erasures. See [the bug](../bugs/late-links-fill-the-disk-reserve.md).

| Option | Result |
|---|---|
| The controller leader refuses the markers | Too late. The batch is logged first, and discovery appends a link tombstone for every marker in a log. Not built. |
| A full node keeps link tombstones in memory | Moves the growth to memory, and its acknowledgements would not be durable. Not built. |
| Refuse while any node is below its reserve, or below half of it | Nearly every batch of a gateway has a late link. Storage at its reserve, or one disk that another program fills, would stop all ingest at once, which the spill exists to prevent. Not built. |
| Refuse once link tombstones have grown by a quarter of the reserve below it | Built first. In the tester's case other files had already taken the 20 MiB reserve down to 7.7 MiB, and the run ended with 4.0 MiB. The guess that other files stop at half of the reserve was wrong for so small a disk. |
| The same, but at most half of what other files have left, and at least 1/64 of the reserve | **Chosen.** The lower bound keeps a disk that another program fills at once from stopping ingest. |

The growth is measured in memory, from the last time at which the disk was above its reserve. After a restart below the reserve, the node charges all that is missing to its link tombstones, up to their size. That errs towards a refusal, because restarts must not renew the share.

A report expires after ten heartbeat intervals, so a node that is down stops no ingest. Resent batches are never refused, because erasures wait for them.

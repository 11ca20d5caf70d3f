# A released owner keeps its link

## Problem

Two open bugs had one cause: the search of a filing had to give a final verdict, because its release discards the link.

- During [the scan of the upgrade](erasure-during-the-upgrade-scan.md) it lacks the values whose trace ID is only in text. It released nothing, and the erasure [removed other riders' records](../bugs/stored-link-ignores-unscanned-values.md).
- In a shared trace it released the owner, which masks its link row. If the naming record was dropped, nothing led the discovery to that trace, and [the receipt omitted it](../bugs/outdated-identities-that-remain.md).

## Rule

A search that releases an owner without a veto first retains its link in the ledger. While the records that it reads are not all scanned, a filing or a discovery releases each earlier trace that it would erase. The discovery of the erasure then resolves the retained link like any other. During the scan it passes it to the search for derived links, which already waits for the scan and holds the completion. No command, message or format is new.

| Option | Result |
|---|---|
| Refuse the filing until the scan ends | The rider stays readable for days. Not built. |
| Release, and rely on the derived link of the naming record | A dropped or rejected record leaves none, and the address stays. Not built. |
| A flag in the release, which the leader lists after the scan | A filing that is abandoned after its search would lose the link when the release expires. Not built. |
| Retain the link, and replace it by a derived link at the discovery | Built first. No search reads the derived links in the control log, so a dropped rider stopped counting for the others. `TestDeferredLinkOfADroppedRiderStillCounts` lost the summary of a job with nine riders. |
| **Keep the retained link until that derived link has its tombstone** | Chosen. It is then in a ledger backup too. |

The ledger skips the retained link of a subject that is erased meanwhile, as by a second filing. The release would then hide the link row from that discovery, so the search fails and starts again. That race has no test.

## Cost

Only during the scan, and for traces from before the upgrade:

- Their linked records are readable until the scan ends. Before, those with a stored owner were hidden at the 202. The manual promises their removal by the completion, which already waited for the scan.
- Each such trace of an erased rider takes a release, three keys of a retained link and about 60 bytes of a derived link in the control log, beside the link tombstone that it took before. None of these expires during the scan.

For a rider with 10,000 such traces, a cluster of three nodes in one process used this CPU time, in three alternating runs on a busy machine. Nothing was measured at full size, where a filing will more often need its retries after a 503.

| | Filing | Until the completion |
|---|---|---|
| Before | 120, 212 and 172 ms | 655, 654 and 664 ms |
| Now | 381, 515 and 453 ms | 2,140, 2,233 and 2,341 ms |

After any rule change, a filing adds the three keys for each shared trace of its subjects, until their discovery.

## What remains

The search for a late link cannot defer: after the 200 for a dropped naming record, no read may return its trace. An exact search would read up to a day of unscanned data on every node while reads wait, and a 503 would refuse every late link until the scan has passed that day. Both were compared by reading. It [now reads that data once](late-links-during-the-upgrade-scan.md).

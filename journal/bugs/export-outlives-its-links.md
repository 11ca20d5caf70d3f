# An export outlived the links of its rows

**Found by** the independent check of exports.

**Symptom.** After `completed`, a download still had the five child spans of the rider's trace, with the pickup address. A receipt omitted such a download. The root span had arrived after its children were regrouped, and retention had removed the trace while the export lived.

**Cause.** Those rows have no owner, so only a link row leads an erasure or a receipt to them. An export kept links from their own expiry, but retention removed the whole window.

**Fix.** A window expires in two steps. Its row shards go on time. Its link shards, which hold only keyed digests, go once every export that started before that has no files and no trace set, and every spill and storage replica has dropped its rows. They remain part of the shard consumer of their node, so its watermark covers them. A later export does not pin the window and waits for a layout without its rows, so a steady stream of exports keeps nothing for ever.

| Other option | Why not |
|---|---|
| Apply the export's existing pin to retention | It covers only rounds after the creation, and the late root can precede that |
| Keep the whole window | Records would outlive their retention |
| List every download as unchecked if a window expires before its lookup | It leaves the rows in the export, and puts about 1 in 500 downloads into every receipt for ever |

**Tests.** `TestRegressions/export-outlives-late-link` and `TestPinnedWindowLosesItsRowsAndKeepsItsLinks` fail without the pin.

**Cost.** The layout and a catalog entry have the field `rows_expired_through`. Link shards stay for up to 37 hours after their window. By then they normally hold only late links.

**A bug of the fix.** The status counted a window that had only its link shards left, which each has for up to 5 s, until the next scan of the export catalog. `TestDay30BenchmarkProjectsEveryTarget` derives the retained records from that count, and failed. No row had expired early. `window_count` again counts windows with records.

# The progress of a backfill

**Problem.** A scan under new rules or a new matcher takes hours on a large node, and the status of a waiting erasure said only `rule_backfill`. Worse, the rule version of a watermark rises only at the end of the scan, and nothing else counted as progress: after one minute every such erasure had `needs_operator`, with the advice to check the disk and the network of a healthy node.

| Option | Result |
|---|---|
| Progress for each consumer | The sets of a node share one or two backfill slots. A set that waits for a slot would look stalled, and would have no rate. |
| The leader derives a rate from `pending_compaction_bytes` | That figure includes merges and spill, falls when a window expires, and its history ends with each election. |
| **Each node reports its scanned bytes, their duration and the remaining bytes** | Chosen. It adds nothing to a heartbeat outside a scan. |

The estimate extrapolates the mean rate since the scan or the process started. A rewrite is about ten times as slow as a patch, so the estimate is off where the share of rewrites changes with the age of the data. Its error on a large store was not measured.

A consumer with a cause that needs an action, such as `io_error`, gets no credit for the progress of the other sets of its node.

## Why a new matcher still rewrites most segments

After an upgrade of the matcher, `MatcherAfter` returns the whole matcher, so `CanPatch` counts every page with any subject as growing, and exceeds its 12%. This follows from the code; no such scan was timed.

Counting only the fingerprints that a row lacks is a small change, but not enough, and was not made:

- The whole matcher and the decoding cost about 460 ns a row (37% of the 1,250 ns of a rewrite in [backfill.md](backfill.md)), and 16 hours for 25 TB allow 140 ns with two slots. So the scan also needs one pass instead of two, and about six cores.
- One pass means marking a page as unaffected when its rows lack no fingerprint. Scans and the patch would then skip it, but a row with an unchanged fingerprint can match an earlier tombstone only under the new matcher.
- A patch only adds fingerprints. A rewrite also drops those that the new matcher no longer finds.

[matcher-upgrade-scan.md](matcher-upgrade-scan.md) has the design that followed.

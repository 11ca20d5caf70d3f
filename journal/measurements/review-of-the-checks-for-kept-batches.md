# Review of the loss checks after the logs kept their batches

By an independent tester (a model) that wrote none of them, after [the earlier review](review-of-surviving-copy-checks.md). It read the checks and ran scenarios, but no mutations.

| Check | As strict as the promise? |
|---|---|
| Overwritten and replaced frames as copies | Yes: every frame and spill counts, now also in a range of lost storage. That made `lost-commit-with-failed-source` [find a bug](../bugs/backups-confirmed-by-an-empty-replica.md). In a damaged range no frame counts, and the product returns none: **not as strict** as "every surviving disk". |
| A batch that survives in part | Yes, record by record, but by one later read. |
| `needsResend` without the seed in lost storage | Yes. It delays the requirement to the end of the repair, and excuses no record. As before, it also excuses the reads before the loss. |
| A log as the copy of a lost shard | As the manual: only records with a trace that an erasure may have removed are excused. |
| A retry after a lost link shard | Yes, only for the traces of that shard, until its window has expired. |
| Lost requests after a recovery of the controllers | Yes: only above the sequence that the recovery names, and only if a quorum was lost. |
| The last 100 ms of a restore, and the calls for a late link | Unchanged, and not read again. |
| Blocker scenarios with `failRewrite` | As strict. The holder can now scrub its file, so the fault that keeps it a blocker has to include that. The subject must be gone at the completion, and the file 5 s later. |
| `erasure-of-an-overwritten-batch-on-full-disks` | Stricter than the expected failure that it replaces. It lifts the fault if a tick has stored the commit, as the earlier scenarios do. |
| `HasFixedRules` | It hides no further bug. Without it, the two scenarios of lost shards passed. The three that file an erasure while storage is lost failed, in each run by the documented 503 of a filing after a rule change. So no scenario combines a rule change with an erasure of kept batches; on real processes, an alias after such an erasure held. |
| Missing | No scenario had a vetoed or shared trace in kept batches, which [hid a bug](../bugs/link-searched-before-the-resend-of-its-veto.md). |

The 13 scenarios of these changes and the 2 of the review each passed 20 of 20 runs with their fixed seed.

## Seed 4

`last-copy-in-a-failed-first-round` fails in the seeds 4, 7, 9 and 10 of 0 to 11. **The product is at fault.** In each, every row shard of the window with the rows was lost. The surviving shard belongs to the next window, which has 1 to 7 rows that arrived 90 s later. The holder cannot tell which of the two windows took its rows, so it omits the records with a trace and without an owner.

| Option | Outcome |
|---|---|
| Omit nothing in a cluster without an erasure | Tried. All four seeds have erasures, and still failed. |
| Exclude a window by its oldest arrival | That is [no lower bound](../bugs/window-arrival-is-no-lower-bound.md), so an erased record could return. Not built. |
| Store the frontier of each closed window in the layout | It would be exact. Not built. |

The check is unchanged, and the seed is a known issue.

## On real processes

Each run sent 100 to 270 records of erased, mentioned, vetoed, shared, aliased and late-linked traces, one in each batch, and compared the queries and `inspect` with a model. These held, once each: an outage of both storage nodes with kills of collectors and an alias; the same beside release 0.4.0; a rollback of all collectors while their files existed; and lost storage with kills. In the rollback, 0.4.0 deletes the files. Not run: a lost log together with lost shards, the loser of a 409, and conflicting histories.

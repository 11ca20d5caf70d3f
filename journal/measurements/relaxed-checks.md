# The relaxed checks of 0.4.0, and the tests of open bugs

## Relaxed checks

| Check | How it was relaxed | Verdict |
|---|---|---|
| `slow-flushes` | abfa2756: no overlapping rounds, and two holds at chosen times | **Replaced.** The earlier form missed its event `flush_limited` in at least 3 of 12 seeds, presumably because small rounds end exactly where the last flush does. `slow-flushes-of-overlapping-rounds` has its three holds at random times, and requires the effect: a batch that becomes due during the hold is regrouped. |
| `slow-and-lost-tasks` | 49fb2d39: required no event | **Restored** before 0.4.0. It requires all seven events, each of one fault within 45 s instead of 8 minutes. |
| The same | 207b67e2: waits for the moves of replicas and for idle rounds, and outages of 10 s | **Replaced.** `lost-tasks-of-overlapping-rounds` has no wait and outages of 4 s. The event of a fault then depends on its moment, so it requires two commits within 45 s. The stall that the first wait avoided is [fixed](../bugs/stuck-build-without-a-second-node.md). It delays a split and a scan for 8 s: held for ever, each stopped the rounds, because a hold bypasses the watchdog. The earlier scenario released them too. |
| The first comparison of the SDK records | 72ee2977: waits up to 3 minutes | **Replaced** by the promise: a count that starts 30 s after the last 200 must be complete. No wait at all was stricter than the promise. |
| The threshold of spare collectors | 2f1e9595: 85 to 95% | **As strict.** The test follows [a changed rule](../decisions/settling-handovers.md), and bounds it by 94 and 96%, where the earlier one had 80 and 90%. |
| The peak of the rolling tests | 9446b93b: 213,000 to 130,000 records/s | **Not restored, and not run again.** It applies only with `-peak-share`, and the rate in CI never changed. 70% of the earlier peak is `-peak-share 1.15`: more than the cluster sustains, and [it never passed](rolling-restarts.md). An expected failure would assert speed. |

## Tests that asserted a bug as a limit

| Limit | Verdict |
|---|---|
| The retry of an old lost batch omits records with a trace | Converted. [A digest of each removed trace would decide it](../bugs/retry-of-a-partly-lost-batch.md), and a cost is no proof. |
| A stored comparison links its trace | Converted, because it is listed as a known issue, although [equal bytes need opposite results](../bugs/stored-comparisons-and-suffixed-identities.md). |
| The last copy in a failed round; expiry on a volume that another writer fills; an uncommitted batch on a full disk | Fixed since, and their tests assert the promise. The narrower limits that [the manual](../../docs/guarantees.md) still states for the first two were not examined. |
| [A count without storage](../bugs/reads-during-a-storage-stall.md), [a revoked token on an isolated node](../bugs/late-revocations.md), [reads](../bugs/storage-of-a-lost-history.md) and [a retry](../bugs/retry-before-a-resend.md) after an unwitnessed restore, [a digest after a key merge](../bugs/digest-after-a-key-merge.md), [separately merged copies](../bugs/separately-merged-copies.md), [the loss of every copy](../bugs/retry-after-the-loss-of-all-logs.md) | Kept. Each entry shows that the running nodes lack the evidence. |

Six known issues got their first test. That of the partition without a quorum did not show its bug in 1 of 24 runs, [because of the placement](#review-of-07aee53c). That of millions of traces holds one step instead of sending them; without the hold, the later erasure completes.

All but the burst and the hung volume [have a test of their mechanism now](review-of-changed-checks.md#tests-of-the-stalls).

| Known issue without a test | Why |
|---|---|
| A burst on hundreds of idle collectors; a controller failover at the limit of storage | They need hundreds of machines. |
| Senders that dial each collector in turn; a new leader without CPU time; counts during thousands of erasures or a scan | They are a lack of CPU time, which takes no virtual time. |
| A volume whose reads hang too | The simulation stalls only changes, and the health then names the node. The test of that row covers the slow link. |

## Review of 19c021ac

By reading, by a model that did not write it.

| Check | Verdict |
|---|---|
| A malformed record excuses no omission | Exact. The filter counts such a record only as malformed, even if it matches an erasure, and a restoration looks only at the erased count. |
| A 409 needs another payload | Exact. |
| The age is that of the batch, not of the history | Exact for the age. It is stricter than [the manual](../../docs/operations/recovery.md#retries-of-lost-batches) for a young batch with drops after a link tombstone has expired. No run reaches that: at a horizon of 15 s nearly every retry is old, and at 12 hours nothing expires. A scenario with a horizon between them would need the exemption, as would a random seed that loses a retry with omissions again. |

## Review of 07aee53c

By an independent tester (a model), with 20 runs of each new scenario on a busy machine.

| Check | Verdict |
|---|---|
| `slow-flushes-of-overlapping-rounds` | **Weaker, and repaired.** It passed with a build whose rounds never omit the rows that no flush follows: a round can get the batch without that. It now also continues its holds, up to 10, until one has caused `flush_limited`, and fails with that build. The first hold caused it in 20 of 20 runs. `slow-flushes` still requires the event of each hold. |
| `batches-beside-a-partition-without-quorum` | **Repaired, and no longer intermittent.** In some runs the logs were on two disjoint groups of three collectors, where no two nodes leave one partition with one log and another with two. A third node now stays down there. The bug showed in 6 of 6 such runs, and in all others. |
| `lost-tasks-of-overlapping-rounds`, the count of the SDK records, the two converted limits | As strict, by reading. |

# A lost identity vetoes no mention

**Found by** an independent tester (a model), on real processes: 2 of 2 runs, and 3 of 4 random runs with two lost disks. It is open, because no fix exists.

**Symptom.** The identity of rider B is lost with both storage disks. After `recover`, a mention of rider A and the address of B arrive in that trace. The erasure of A removes the address.

## Why no fix exists

| History | The lost batch | After `recover` | The erasure of A must |
|---|---|---|---|
| 1 | `user.id=70000001` in trace T | A mention of A and an address in T | keep the address: an identity was acknowledged before the mention |
| 2 | `trip.id=70000001` in trace T | The same | remove it: A links T, and no record or link of A is lost |

Both batches have the same size, time and position, and no copy of their records or link rows is left. So the surviving records, links and recovery reports are equal. At most the digest of the payload in an idempotency record differs, from which no trace or value can be read. Every rule thus decides both alike, and breaks one promise.

| Rule | Verdict |
|---|---|
| A mention links nothing within a horizon of a loss | It passes history 1. But the traces of the lost batches are unknown, so every trace in which the erased person is only mentioned keeps its address, for 12 hours on both sides of the loss, and after `completed`. Not built. |
| Keep the identities on a third disk | That moves the case to three lost disks. Not built. |
| A missing identity is no veto | Kept. It errs only in the traces that have lost their identity, beyond the fault model, and leaves no erased data. |

**Tests.** `TestRegressions/mention-after-a-lost-identity` is history 1, an expected failure. `mention-after-a-lost-record` is history 2.

## The checker

The proof covers only an identity of which nothing survives, in another batch than the mention. The checker expects no veto from such a batch, because its acknowledgement may be void, nor in a trace with a lost link row.

The exemption of commit 9306ecd3 was wider, and is removed. It excused an identity in the *same* batch as the mention, for every batch of a slot that precedes a log recovery, lost or not, and for the batches that an unnoticed rollback hides. The proof does not cover that: since ce98953d a derived link [carries the veto](derived-link-outlives-its-veto.md) of its batch.

Without it, 30 seeds each of `lost-log-quorum`, `lost-all-log-disks`, `lost-all-log-directories` and `lost-state-at-a-step` passed. But `rollback-of-a-compacted-election` then failed in 7 of 37 runs, against 0 of 38 with it. The exemption had hidden [a bug of diverged storage replicas](diverged-storage-derives-a-link-without-its-veto.md).

After that fix, 28 scenarios with a rollback or a log recovery passed 28 runs each without the exemption.

# Linked records stayed after a log had returned their naming batch

**Found by** an independent tester (a model): one run of `lost-commit-with-failed-source` served linked records after `completed`. It was [attributed to a discarded batch](backups-confirmed-by-an-empty-replica.md). Its history refutes that: the other people's records of the naming batch were read after the recovery.

**Cause.** Of a partly lost batch, a log sends only the missing rows that no erasure removes. So no leader sees an erased naming record, or writes its marker. The scrub of kept entries derives those links, but ran only after a failed attempt. If the first attempt after the erasure succeeded, the entry was deleted with the last copy of the link. That this happened in the failed run is inferred from the history; the test below reproduces the symptom.

**Fix.** A replica scrubs its entries before it removes one that is partly lost. It acknowledges no erasure until then. That costs one more decoding of the kept entries after such a loss.

**Test.** `erasure-during-the-return-of-a-log` kept 27 to 32 of 255 linked records in 3 of 3 runs without the fix. Its first version passed without it, because no link shard was lost.

**A discarded replica** returns rows by the same function and has no scrub. That lead from reading was right: `erasure-during-the-return-of-a-replaced-log` served 22 of 255 linked records after the erasure. Such a replica now resends, before it is destroyed, the link rows of each returned trace that names an erased subject. That also covers a conflicting history, which has no test of it.

| Option | Verdict |
|---|---|
| Derive the links in its spill, as a running replica does | Nothing reports the derived links of a released spill. Not built. |
| Resend only the markers | The identity that vetoes a mention can be lost with the same link row, so the search would erase another person's trace. Not built. |
| **Resend the whole link rows, merged across its batches** | Chosen. `vetoes-in-the-return-of-a-replaced-log` keeps every vetoed trace. |

It costs one more decoding of those batches, and one commit for 1,000 such traces. A batch older than `link_horizon` resends no links. A veto that only another released replica has [came too late](released-log-vetoes-nothing.md).

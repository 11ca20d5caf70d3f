# Seeds and scripts after the fixes of retries and limits

Each ran once on a busy machine, and no failure was run again to pass.

| Run | Commit | Result |
|---|---|---|
| The 400 seeds from 5000000 | 0b66da4a | 395 pass. Two are [one crash, fixed](../bugs/crash-while-replicas-open.md). 5000033 is [a replaced log](../bugs/replaced-log-is-destroyed-with-its-batches.md), and 5000171 [an omission of a retry](../bugs/lost-retry-omits-another-rider.md); both are open, and their reruns also failed in unexplained ways. 5000103 is [the same omission](../bugs/lost-retry-after-a-released-mention.md). |
| Every scenario, three times | efb625ff | One failure, [open](../bugs/logs-miss-batches-after-an-outage-of-all-nodes.md) |
| The testers' scripts of the bugs of 0.4.0, except those of limits and scale | 46e7f8d2 | 122 of 122 hold. Their controls did not run. |
| Their scripts of earlier bugs, except those of stress | 0b66da4a | 174 of 177 hold |

| Script | Reading |
|---|---|
| A tombstone of 0.1.0 on `service.name` | [No fix is possible](../bugs/old-tombstone-on-service-name.md). |
| Reads during a burst of erasures | None of 160 failed, but the slowest took 1.9 s against a limit of 1 s, at a load average of up to 100. |
| An erasure without the ledger | Its harness waits for a count to succeed, which [is now a 503](../bugs/reads-without-the-ledger.md). `TestClusterWithoutItsLedgerCompletesNoErasure` checks the same promise, and a copy of the script that sleeps instead holds. |

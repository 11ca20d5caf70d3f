# An attempt that had got a 409 linked its traces

**Found by** one run of the seed 6201295, as `missing_record` and `rejected_count`. It was not shown on real processes. It is open: it was found after the code freeze, and no fix was tried.

**Symptom.** Only batch 17 named two riders in a trace. It got two 503s, and a 409 after another payload had taken its ID. The erasures of those riders removed three acknowledged records of that trace that named nobody, and ingest dropped three more.

**Cause.** An isolated leader logs the attempt, and a later leader overwrites it. If another replica is silent or has restarted, the attempt may have been acknowledged, so its holder resends it, and discards it on a 409. After each failed resend, `scrubEntries` removes the erased records from the entry and derives their links (I13). The holder cannot know yet that the attempt has lost its ID, so those links become link tombstones.

**Evidence.** In that run, the isolated leader of the partition answered the first attempt with an unknown outcome, and resent its first overwritten entry both 4 s and 17 s after the filings. That this entry was batch 17 is inferred. 12 repeats of the seed passed.

**Origin.** ca554aeb, after release 0.4.0, added that scrub. Before it, [such an erasure waited for the resend](overwritten-batch-on-full-disks.md). The scenario passed 4 of 4 seeds at its parent, and failed 4 of 4 at ca554aeb and at 7891174c.

**Options, not built.**

| Option | Cost |
|---|---|
| The erasure waits for the resend of an uncommitted entry | It blocks again while the leader has no space |
| Such an entry derives no links | If it was acknowledged before a rollback, its linked records outlive the erasure |
| The holder first asks the leader whether another payload has the ID, and waits while it reaches none | One more call. An ID that is taken after the scrub still links |

**Tests.** `erasure-before-a-refused-resend` is the expected failure, in 20 of 20 runs. `erasure-after-a-refused-resend` differs only in that the resend reaches the leader, and passed 20 of 20.

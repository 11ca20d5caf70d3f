# What was kept of a submission that CI refused

Commit c46b1aa holds work on top of 7554404 that failed CI: 426 files of fixes, speed work and features, none of them tested independently, with a higher peak memory. Its own commits did not survive, so it is one commit. The next one returns to the tree of 7554404, and each fix was read and carried over by itself.

## Carried over

| Fix | Journal |
|---|---|
| A shutdown hid a decommission | [shutdown-hides-decommission.md](shutdown-hides-decommission.md) |
| `recover` deleted the runs of a lost commit. Partial copies and replaced logs got another design. | [last-copies.md](last-copies.md) |
| A shared trace was erased after a controller outage | [short-lookaheads.md](short-lookaheads.md) |
| Discovery restarted whenever a round overtook it, and linked rows stayed in a spill after retention | Tests `TestPassFollowsRoundsThatOvertakeEveryRead` and `spill-outlives-retention` |
| Retention removed links that an export or a receipt needed | `roles/catalog/retention.go` and its tests |
| Storage replicas were replaced while their nodes returned from one outage | [replacements-after-a-storage-stall.md](replacements-after-a-storage-stall.md) |
| Numeric IDs in pickle and Perl, Hibernate parameters, table headers | [values-near-keys.md](../decisions/values-near-keys.md) |

Followers that passed `spill_quota` ([followers-without-space.md](followers-without-space.md)) and the wrong health after an election were fixed again on this tree. Leaderships that rotate after a zone cut got [another fix](leaderships-rotate-after-a-zone-cut.md), for shared hosts.

## Left out

- **Speed work:** the socket poller, huge pages, a longer commit delay, overlapping rounds, tiers of query nodes, sparse searches, the trie of downloaded subjects, the index of trace sets, and faster renderers and decoders.
- **Features:** the health state `unknown`, probes of the Go sender, and the options of the load tools.
- **A rewritten `cluster_v2.tar.gz`.** That fixture is released.
- **Remedies for stalls on hundreds of machines,** which could not be tested here: credits before a body is sent, the pause of rebalancing, keeping a surplus replica until the round that reads it has ended, and partial answers during a storage outage. Its journal files `overload.md`, `stock-clients-on-the-fleet.md` and `reads-on-the-fleet.md` describe them. Without them, 297 machines collapsed at 6M records/s, and erasures stayed open for minutes after a long storage stall. [22 and 58 local nodes](recovery-under-load.md) recover without them.
- Its handling of a window that expires during the history lookup of a round. That attempt fails and the next one commits (`TestAttemptSurvivesTheRemovalOfItsInputAtAnyStep`).

## Its two failures in CI

| Test | Cause |
|---|---|
| `TestRegressions/lost-commit-with-failed-source` counted 4 of 12 records | The scenario destroyed the only two disks with those records, in 2 of 300 runs. The search also found a possible loss in the salvage itself. [Both are fixed](last-copies.md#why-the-first-version-failed-ci). |
| `TestSparseSearchReadsLittleMoreThanItsShare` read 146.4% of the pages, with a bound of 145% | From reading only: parallel workers read pages until one of them lowers the limit, so the count depends on scheduling, and the bound had no room for that. The answers were right. The test went with its speed work. |

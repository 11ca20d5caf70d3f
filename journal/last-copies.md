# Last copies that a recovery deleted

## The runs of a lost commit

Most controllers and both storage replicas of a partition are lost just as a round commits. No surviving node has stored that commit, so the holders dropped their runs as those of a failed attempt, although nothing else held that partition's rows. [Seed 573](simulation.md) showed it.

| Option | Result |
|---|---|
| Sources keep their rows until the holders have stored the commit | No gain: the sources are what is lost. Not built |
| Register the frontier with the attempt, and commit it after the adoption | If one shard has lost both holders, this loses its rows of every other partition, whose sources still have them. Not built |
| Build a storage replica from the runs | The runs must outlive their window, and rows would move backwards. Not built |
| **Filter the runs, and commit them without moving the frontier** | Built |

After the adoption, the leader computes for each partition without a leader or a storage replica the offsets that its survivors may supply. The holders remove those rows, and all rows of other partitions, from the runs of the attempt. If a row remains, the attempt commits. The frontier stays, so `recover` still reports the range: a later part of it, or a shard, may be gone. The layout version is skipped before the first run is filtered, so that a late node cannot bring the lost commit back.

The first version salvaged nothing in three cases, since each could repeat rows:

| Case | Now |
|---|---|
| A holder is quarantined | The layout carries the filter, and each holder applies it before its run counts. Waiting for the node would deadlock, because its wipe awaits the repair of its shards. |
| A holder lacks an intact run | It drops what it has, and copies the filtered run. If no holder has one, `recover` reports that as damage. |
| A replica of the partition has failed | The salvage waits. `recover` first commits the destruction of that replica, so that it cannot return with the salvaged rows. |

`lost-commit-and-runs` counted 5 of 12 records in one of 16 runs, and did not repeat that. In that run a joining log replica caught up just as the runs were filtered. The filter had assumed that the log with the lowest spill start supplies its rows, while `recover` starts at the highest. Both now use the highest. That cause is inferred from the event log.

The scenario `lost-commit` passes 30 seeds, and fails 9 of 9 without the salvage. Its first versions failed by their own faults: the counted period held records of the workload, and the only row shard can be on the two lost nodes. Skipping the count in that case skipped it in 6 of 10 runs, so the scenario now waits for a round whose row shards all survive.

## The replaced survivors of a log

A model that had not written 7554404 reviewed it. The kept log satisfied the check of two copies, but protected nothing: `recover` ignored a replica in the state `destroying`, and the files went after 30 s even if the seed was down or the new replica still copying.

The survivor now reports itself, keeps its files while a replica joins elsewhere or the seed is down, and is the seed of the next recovery. The timeout applies only while no replacement is placed. The scenario `lost-seed` passes 18 seeds.

The same review found no fault in 061e2e7. It suspected that a linked record in a later round than its link would be unprotected, but the link row of each round repeats the owners of its trace.

## A spill that outlived the retention

A storage replica that cannot reach the collectors keeps every spill from draining, while rounds regroup from the other replica. Link expiry waited for the spills, but retention removed the link shards anyway. An erasure then found no trace, and completed while a stopped collector still had a linked record. The scenario `spill-outlives-retention` failed 3 of 3 seeds. My first version filled the replica's disk instead, which shows nothing: such a replica skips to the frontier, and the spills drain.

| Option | Result |
|---|---|
| Spills apply the retention | Each copy expires at its own time, so the race stays. Not built |
| The whole window waits | Records would stay queryable beyond the retention. Not built |
| **Only its link shards wait, as they do for an export** | Built |

Rows that were never regrouped have the same race: both storage replicas expire them before the spills drop them. Discovery now reads the leader's spill after two shortened copies, and fails while a follower reports offsets that the leader has dropped.

## A partial copy

After the loss of both storage replicas, `recover` destroyed a joining one that had copied a part of their records, because a replica cannot have a gap. It now keeps the one that has most, which appends an empty segment through the start of the spill. Readers, rounds and later copies need no notion of a gap. Only one replica does so: reports can be stale, and two would then disagree about where the gap starts. Leaving the gap as a corrupt range would have needed a second `recover`.

## Review of the changed tests

A model that had not changed them compared each with its predecessor.

| Test | As strict? |
|---|---|
| `expiring-links-and-records` | No: link shards expired only after the faults had ended. It has its old assertions again, with the exports deleted first. `expiring-records-of-exports` is the changed version. |
| `TestTraceSetsShareSlowLookups` | Yes for the lookup that remains: the same 4 minutes, with 2,500 times the traces. Nothing replaced its case of retention before that lookup. The scenarios `late-link-expires-*` do, and fail 6 of 6 seeds without the pin. |
| `FuzzText` | No: it had stopped checking the matcher of a new cluster. It checks both, and exempts only a value on the line after its key. |
| `lost-commit` | Its count is stricter, but it no longer ran with a row shard that loses every holder. `lost-commit-of-any-holders` does. |

## What remains

A salvaged run that is corrupt on every holder before its merge is given up whole, with its readable pages.

# Ledger backup

## Problem

With every data directory deleted and the old secret, a new cluster formed silently. Gateways replayed, erased riders were stored again, and revoked tokens worked.

## Getting the state back in

| Option | Verdict |
|---|---|
| Copy the Pebble directory, or ingest tables before Raft starts | Not built. Fastest, but every controller needs the same file, and it cannot add to an existing cluster. |
| A schema of erasures, rules and tokens | Not built. Every new field or key would need a change here. |
| Raw pairs, 1 MiB a command, through the log | Chosen. One path for new and existing clusters; the log makes it resumable. |

10 million erasures with references and idempotency keys, 3 nodes on one machine at a load average of 17 to 44 on 32 cores: filing took 258 s; export 10.5, 9.9 and 10.7 s for 782 MB; verification 1.4 s; restore until ready 64.7, 52.4 and 68.8 s, at a peak of 285 MiB a node. In the first restore, 52 s went to the blocks and 9 s to loading tombstones. Blocks are not pipelined, since a minute is small beside reinstalling machines.

## Sequences

A constant gap of 2^30 is not enough. Restore a file, erase, lose the cluster, restore the same file: both clusters assign 1073741826, so the first one's ID reports another person as erased. The head now jumps to the Unix time in microseconds, which is below 2^53. Milliseconds would be overtaken by bulk filing at 39,000 a second.

## Merging

The first idea was "add the absent keys". It is wrong in three ways.

- A cluster restored from an older backup has acknowledged the skipped sequences, so a tombstone put there reaches no node. Such tombstones move to new sequences, and their erasures wait for those while keeping their IDs.
- Older disks scrub in steps. A completion at an intermediate stamp sorts before the restored one and changes the receipt. No completion is now recorded below the end of the restore. Two whole-cluster tests passed without that rule, so it has a test on the commands.
- A partition leader waits only for the tombstones that its log names. With a slow tombstone journal it stored an erased rider after the restore. A node now loads them before it starts its replicas.

## Telling a lost cluster from a first installation

Both have the same secret and empty disks, so the evidence must be elsewhere.

| Option | Verdict |
|---|---|
| Require a flag for a first installation | It would stay in the unit file, and be there on the day of the loss. |
| Refuse records older than the cluster | Event times are arbitrary, and erased people also send new records. |
| Sign tokens with the cluster key | Old tokens become 401, and the Collector discards its queue. |
| Tokens name the formation that created them | Chosen. Offline tokens carry their time instead. |
| A marker beside the secret file | Added for `tombline dev` and young offline tokens. Under systemd that directory is read-only, so it cannot stand alone. |

Not built: restoring into the cluster that formed by mistake. It has another key, and every node would have to prove that it has restarted and stored nothing. The operator empties the directories instead. Passing the order to wipe from node to node was rejected: a controller that wiped itself and returned months later would order a cluster in use to follow. `tombline dev` owns every directory, so it starts the cluster once, asks whether it is unused, and empties them.

## Replacing the file

The first guard compared sequences. A rolled-back cluster soon passes the backup's, and the schedule would then overwrite the only copy of the lost tombstones. The cluster now checks that it has the last delta of the old file.

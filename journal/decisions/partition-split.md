# Splitting the partition

## Problem

`partition.replica` had 50 fields and 146 methods in 27 files, and started ten goroutines. `startAppend` had 119 lines and called the admission at four points. One request type was an append, a lookup or a resend. The state machine could be tested only through a replica with a disk.

## Design

| Package | Job |
|---|---|
| `state` | `Machine.Apply` takes an entry and the time, and returns effects. A model test replays random logs from random checkpoints. |
| `raftlog` | What the parts share: the Raft group, the machine, its one mutex and the idempotency table |
| `leader` | One `Leader` for each term, and one `appendAttempt` for each arrival. `ensureAdmitted` is the only caller of the admission. |
| `spill` | Builds, copies and truncates |
| `recovery` | Lost ranges. Diverged logs, overwritten entries and diverged storage all call `Resender.Resend`. |
| `batches`, `logentry`, `protocol` | Rows in memory, entries on disk, and messages |

## What was not done

- **One mutex still guards the machine and the leader.** An erasure entry and a batch are ordered under it (I2), and a proposal ends in the same critical section as its entry is applied. Two locks would have changed behavior.
- **`partitionrpc` stays a package.** A first draft merged it into `protocol`. That touched 30 files of readers, which then depended on the forwarder and the OTLP parser for no gain.
- **Offsets, sequences and Raft indexes are still `uint64`.** They pass through the stores, the layout and the API, so the types do not stop at this package.

No speed was measured. The package tests, 16 seeds and 61 scenarios of rollbacks, retries and slot moves pass as before.

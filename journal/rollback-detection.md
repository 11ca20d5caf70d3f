# Detecting a rolled-back data directory

## Problem

Raft assumes that a disk never forgets. A directory restored from a snapshot has forgotten votes and acknowledged entries, and looks like any restart from the inside. Only another machine can tell. The check must also let a whole cluster restart after a power cut, when no machine is up to ask.

## Options

| Option | Result |
|---|---|
| A boot counter, committed by the controller | Misses a copy taken during the current boot, which is what a disk snapshot is. Cannot protect the controllers' own group. Kept as one of three sources. |
| A counter that rises while the node runs, held by the controller leader only | Lost with the leader, and committing it would put heartbeats in the log. Kept as the second source. |
| The same counter, stored by the peers that share a group | Chosen. The peers that could be harmed by the rollback are the ones that remember. |

The first two were rejected by reasoning, not by experiment.

## Cost of the counter

`go test -bench GenerationUpdate ./internal/membership`, AMD EPYC guest shared with other work, three runs:

| Update | Time |
|---|---|
| Write a file, fsync, rename, fsync the directory | 1.24, 1.40, 1.89 ms |
| Overwrite one of two preallocated slots, fdatasync | 0.34, 0.36, 0.30 ms |

The overwrite is about 4 times faster and needs no free space. The witnessed generations are in the same slot, so being a witness costs no further fsync. The duration of this fsync doubles as the signal for a slow disk.

## Rules that are easy to get wrong

- **Ask first, then raise.** If a boot raised the generation before asking, a stale node in a crash loop would count its way past its witnesses.
- **The question is read-only and the node draws the conclusion.** If the controller compared the numbers, a request delayed from an earlier boot would quarantine a healthy node.
- **A controller cannot ask the controller**, whose quorum may need its vote. It asks its peers, and waits up to 30 s for a quorum of them. A test restarts the stale controller 10 s before the first witness and checks that it never starts Raft.
- **The successor proves the wipe.** The old ID stays a consumer until a new ID in the same directory reports it. Unregistering at the order to wipe would complete erasures while the bytes exist.
- **Quarantine is permanent, so only evidence may cause it.** The first wiring quarantined on any failure of the control replica. A fault common to all controllers would then have ended the cluster for good. Now only lost or corrupt log entries do.

## Found by the tests

- The stored controller addresses hid the join addresses, because they were called by ID. After all controllers had been replaced, a returning node waited for ever instead of reaching them.
- A decommissioned node left behind a directory that its last boot had created, and could not be started again as a new node.

## With real processes

A 3-node `tombline dev` cluster, one run each, 100 and 50 records: with an old directory, the old ID was retired 2.5 s after the start and all replicas were back 4.1 s later. With an empty directory, an erasure stayed blocked until the attestation. Both clusters then counted every record once.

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

## The window of the generation

A restore of a follower to 0.3 s earlier lost an acknowledged batch, when the leader died with it and the third replica lagged. Its only running witness was the controller, which hears a generation once a second. With running witnesses, a copy 19 ms old still lost one.

| Option | Result |
|---|---|
| A restarted replica votes only after it has heard from every voter | Closes the window, but a power cut after which one node stays down would need an operator. Rejected by reasoning. |
| The storage nodes of a partition witness its collectors too | Kept: 250 ms, on disk. |
| Before it acknowledges, the leader sends to nodes outside the group who holds the commit | Chosen. The window is the latency of one message. |

Cost of that message with 2,000 sequential one-record batches, one commit each, on a shared machine, alternately. CPU of all nodes for each batch: 2.47, 3.18, 2.27 ms without and 2.55, 3.08, 2.32 ms with it. The difference is within the noise.

Wrong guess: that nodes outside the control group should witness its generations too. A restore of all controllers then quarantined all of them for good. They witness only commits, and a controller that lacks one runs if every other voter lacks it too.

## Divergence

Raft compares no entry below the commit index. The old leader therefore acknowledged entries that it did not hold and stalled, or installed a snapshot over the only copy. The first is found by terms, the second by asking the sender for the last idempotency record.

The storage replica beside a diverged log took three attempts. It reported an offset of the old history, which the leader counted as a copy of the new records; it resumed once the log was destroyed; and it donated its segments to its replacement. A storage replica on another node has no such check. That needs the term of a segment in the stored format.

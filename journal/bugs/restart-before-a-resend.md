# A restart lost an overwritten batch before its resend

**Found by** reading the [resend of overwritten entries](overwritten-acknowledged-batch.md). It has not been shown on real processes.

**How it showed.** A batch is acknowledged in the last 100 ms before a restore that no node witnesses. The old leader returns, and the new one overwrites that entry but refuses its resend, because the disks are low. The old leader is killed, and the batch is lost.

**Cause.** An overwritten entry waited for its resend in memory only.

| Design | Verdict |
|---|---|
| Refuse the conflicting entries until the resend has succeeded | The resend needs a commit, which needs this replica if the third fails. A timeout would bring the loss back. Not built |
| Write the entries to a file first | Chosen |

**Fix.** Before a write that replaces entries or installs a snapshot, the replica stores those that await their resend in the file `overwritten`. It reads them at its start, and deletes the file after the last one.

We had expected an fsync in the Raft loop at most elections. But the write belongs to the disk goroutine, and most elections replace no entry. The file has the frames of the log, so `inspect` needed no change.

The file alone was not enough: a restarted replica acknowledged the erasures that its log had passed, although the file had a record of their subject. It now stays at the completed sequence until the file is gone.

A review found a sibling by reading: a node whose controller had diverged waited for its diverged logs before it wiped its directory, but not for overwritten entries. It now waits for both. That has no test of its own. The review also suspected that a kill between the deletion and its directory fsync lets the file return after a completion. It cannot: opening the spill syncs that directory before the replica acknowledges anything.

**Cost**, not measured. Two fsyncs before such a write, and one for the deletion. On a full disk that write waits until there is space, or until the entries need no resend.

**What is left.** The file is the only copy, so its loss or damage loses the batch. A log recovery discards it, as it did the entries in memory.

**Tests.** The scenario `restart-before-a-resend` failed in 5 of 6 seeds before the fix, and in none of 12 with it. Three more require that `log_replica` blocks an erasure while `inspect` finds its subject in the file: `erasure-across-a-restart-before-a-resend`, `erasure-across-a-drain-before-a-resend` and `erasure-beside-a-damaged-overwritten-file`. Without the hold of the watermark, the wait of the drain and the deletion at the start, they failed in 2, 2 and 3 of 4 seeds. A run in which a tick stores the commit before the kill has no such file. At first the scenarios inferred that from the missing file, so they also passed without the fix. They now read the commit index of the stopped log. `overwritten_file_test.go` covers damage at every byte.

# The identities in a released log protected no trace before their resend

**Found by** an independent tester (a model), on real processes, in the change that [returns the batches of a replaced log](replaced-log-is-destroyed-with-its-batches.md).

**How it showed.** Each of 16 traces has a mention, three unnamed records and, 3,000 batches later, the identity of another rider. Only the spills of a replaced collector have them when both storage disks are destroyed. The mentioned riders are erased, and `recover` runs. All batches return, but 24 of the 48 unnamed records are erased. With each identity before its mention, all stay.

**Cause.** The resent mention is a late link, and its search starts at once. Searches [read the kept batches](link-searched-before-the-resend-of-its-veto.md) of running replicas, but not those of released ones.

| Option | Verdict |
|---|---|
| Resend the link rows before the batches | The replicas of other partitions and nodes would still race with that. Not built. |
| **Add their link rows to the derived links of the node, as a running replica does** | Chosen. It needs no new message. |

**Fix.** A released replica that waits for storage or a shard, or has lost batches, decodes the links of its committed entries and of its spill before it resends anything. The node keeps them in memory until 10 minutes after the resend. A search gets only their unerased subjects and Shared markers, so they cannot return a record.

**Cost.** Nothing in an ordinary removal. Otherwise one more decoding, and the memory of up to 100,000 traces for each replica.

**Limits.** Further traces are not protected before their resend. Nor is a trace that is searched between the start of the holder and the end of that decoding.

**Tests.** `lost-storage-of-protected-traces-of-a-replaced-log` and `lost-storage-of-protected-traces-of-a-replaced-spill` counted 0 of 6 unnamed records before.

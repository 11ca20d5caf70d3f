# Where the time goes on hundreds of machines

## The question, written before the cluster

On 500 machines, f78baa34 acknowledged 3.1M records/s with a p99 of 289 to 534 ms, on collectors that were 60% idle. One machine has 50 ms. At 10M it stored 7.8M, and its rounds fell behind while the storage nodes were half idle. Processes on one machine show neither: they have no stolen time, no tunnel, and too few peers for delegates of two levels.

1. Which phase of an acknowledgement makes that p99: the forwarding hop, the commit delay, the fsync, replication, the commit of late links through the delegates, stolen time or the tunnel?
2. When do half, 90% and the last of the machines finish each phase of a search, a round, a read and an erasure, at 3.1M and at 10M, and with faults? What do they do until then, and why is the last one last?

The tail is a maximum over all machines, so only the largest cluster that can be had answers this. A cluster of 10 comes first, only to test the recorder on virtual machines.

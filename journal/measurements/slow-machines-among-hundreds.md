# A slow machine among hundreds

## The questions, written before each cluster

[The table](where-the-time-goes.md) ranks what stands in the way of 10M records/s on 500 machines. Processes on one machine have no stolen time and no tunnel, and a model of handovers has misled twice.

1. **118 machines,** with the load a node of 10M on 500: do the handovers for load cause the tail, or only accompany it? Where does the CPU time of a collector and of a storage node go?
2. **The same size:** what does each design gain by itself, on one set of machines?
3. **500 machines,** the most that can be had: do the designs together hold 10M through three faults, and 100 ms at 3.1M? The tail is a maximum over all machines, and every node gets every link tombstone, so no smaller cluster shows that.
4. **The largest cluster again:** in the third, rounds fell behind, and the first seconds of the load made the p99. Do the changes to both hold? Neither effect showed on 118 machines.

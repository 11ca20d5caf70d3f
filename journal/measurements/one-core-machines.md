# One-core machines, after credits, delegates and rounds as tasks

Every figure is one run on virtual machines that share their hosts. Their speeds differ by up to a factor of 2, and their network passes through a tunnel on the machine's own core. `scripts/measure-fleet` starts the nodes and the load.

## Questions, written before each cluster

Processes on one machine have no tunnel, no stolen time, no disk of their own and no silent loss.

| Cluster | Question |
|---|---|
| 34 nodes, a third of the target | Which rate does a one-core collector, and a storage node, hold with a p99 of 100 ms and erased senders? What does the machine spend outside the process, and does that follow bytes or messages? That decides [one copy fewer](../decisions/first-stage.md), [logging a batch where it arrives](../decisions/local-log.md) and merging on both holders. What do a silent loss and a cut zone cost? |

# Rolling upgrades and rotations behind a balancer

**Question.** The cluster version and the rotation of the secret had only been tested in parts: with one binary that pretended to be two, and with the project's own senders. Does a whole upgrade, with a rollback, lose anything when a real Collector sends through a balancer?

## The second build

| Option | Result |
|---|---|
| Two ranges in one binary (`Options.Release`) | Used in the simulation. It cannot show a forgotten gate, because the "old" node knows every command. |
| A build tag | Needs hooks with empty bodies in the product, for a test. |
| **`go build -overlay`** | Chosen. Two added files and four replaced strings, none in the product. The build fails with the name of a string that has changed. |

The second build proposes a new control command and calls a new method on every peer four times a second, from its start, so the gates refuse them throughout the mixed phase. After the finalization it writes segment frames with a version that the first build refuses.

**A mistake.** The first rotation test started its steps together with the load. Three restarts took 5 s, less than the load needs for its initial erasures, and it sent nothing. The steps now wait for the first batch, and each node stays down and then up for 3 s.

# The erasure package is split by job

**Problem.** `roles/erasure` had 7,000 lines, and `erasure.Service` 32 fields and 69 methods in 23 files. Most files mixed three kinds of code: deterministic commands, the loops of the controller leader, and the calls of a node. Nothing kept a command from reading the leader's clock or its finder, because all were methods of one type.

| Option | Verdict |
|---|---|
| A package for each feature, with its own keys and commands | The commands are not separable. A completion reads the link batches, the link queue and the replicated derived links; a link command records downloads; a restore rewrites all of them. It needs callbacks between the packages, in code that must replay exactly. |
| All commands in `ledger`, and the loops above it | Chosen. The imports have one direction. |
| The same, with the commands of a restore in `ledger` too | It would export fewer keys, but add 900 lines that nothing else calls. `restore` wraps `ledger.Writer` instead. |

The types are now `ledger.Replica` (the state machine), `ledger.Sequencer` (when a leader may issue sequences), `completion.Monitor`, `restore.Restorer`, `restore.Recoverer`, `links.Searcher` with its loops, and on each node `ledgersync.Syncer`, `ledgersync.HeadReader`, `links.Client` and `receipt.Client`. `ledgersync` was not planned. The client of `links` needs the head and the witnesses, and `erasure` imports `links`.

**Method.** The types were separated within the old package first. A program then moved each declaration by a table, using the type checker to export and qualify what crossed a boundary. Its list of crossings showed two cycles, each through one constant. Command names and stored values are unchanged.

**The cycle with the store remains.** A scrub calls the ledger through `derivedlink`, and the leader calls `store.Manager` to commit replicated derived links. That call needs no file, only the tombstone set, so the node could give the leader a `derivedlink.Committer` directly.

**Cost.** `ledger` exports its keys and values, because `restore` merges them one by one.

**Old formats.** We expected to delete some of the compatibility paths, and compared each with the releases. All stay: `erasure.fill_gaps`, the skips without `RespectsRestore` and `FollowsClock`, restores without `TracksRenumbering`, filings without `RuleVersion`, `OrderedPayload`, the older backup digest and `duplicate_chunks.go` serve 0.2.0, and completions without `LogsHash` or counts serve 0.1.0.

**Not done.** Removing a record only after discovery has passed its erasure would make derived links needless. [It needs two tombstone views](derived-links.md), and was not prototyped.

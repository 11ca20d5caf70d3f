# An owner from before an alias erased the summary of a shared trace

**Found by** the work on [shared traces from before a rule change](outdated-shared-traces.md).

**Symptom.** A job named `r-1` under `user.id`, and nine riders under a key that became an alias later. Erasing `r-1` removed its summary from the shards and from exports.

**Cause.** The round or the export saw one rider and stored it as the owner of each row. A tombstone removes the rows of its owner without discovery.

| Option | Verdict |
|---|---|
| Ignore old owners, and give each trace a link tombstone | For a month after each change, an erasure would follow all 69,000 traces of a rider. |
| Owners erase only after discovery | Sweeps, locators, readers, exports and receipts all assume that an owner is gone at the stamp of its tombstone. Any miss would keep an erased record. |
| Each store counts the riders in its own file | Copies that are merged or scrubbed at other times would disagree. |
| Rewrite the owners after the change | A second scan of the store, and an erasure right after the alias precedes it. |
| Search before the tombstone is appended | Chosen. If it fails, the erasure does what it did before. |

**Fix.** While records from before a change are stored, the leader reads, before it commits a filing, the earlier link rows of its subjects, and their regrouped records that name someone whom their owners lack. Those traces go through the evidence of discovery. Each shared one gets a link tombstone that *releases* the owner: rows and exports lose it. It counts only if it precedes the erasure in the ledger, so copies agree however they group entries.

**Wrong guess.** The first version passed on real processes by link rows alone. Its scan of records did not decode the owners, which showed only in a scenario that lets the link rows expire.

**The review**, by a model that had not written it, suspected 3 s for every filing. One run each, on 6 processes of a loaded machine, with 483,000 records before the alias:

| Time to the 202 | Before | With the fix |
|---|--:|--:|
| A rider without records, median of 20 | 4 ms | 7 ms |
| A rider with one job | 4 ms | 21 ms |
| The mean rider of day 30, with 69,000 traces | 3 ms | 1.4 s |
| The first filing after a storage node is paused | 5 ms | 1.3 s |
| 1,000 filings from 64 clients, in all | 2.1 s | 1.9 s |

The three summaries of that run were removed before, and stayed with the fix. No requirement limits that time, so the fix was kept with two corrections. At most 16 searches run at once, because each holds a list of all shards on the leader. And the guess that [e9dc277 has erased other riders](outdated-shared-traces.md) releases no owner, because it could have kept the records of a pooled trip.

**Its independent check** found that a job of 12 addresses under a later alias, or of 7554404, still lost them with its one `user.id`. Such a trace is shared only under that key. It now gets a release that states the key and removes no owner. Above 32 link tombstones a lookup returned only the last such release, so a node that applied several erasures at once still removed them. It now returns the first too: `TestLaterReleasesDoNotHideTheFirstOne`.

**What remains.** If the search fails or takes 3 s, the erasure is filed without it. A 503 would instead leave the rider readable, and the phone's replays stored, for as long as one shard is down. A large batch on a large store can reach that limit without a fault. The scenario `known-issue-owner-before-an-alias` is the expected failure.

**Cost.** For one retention after a rule change or an upgrade, a filing reads the link shards and its subjects' earlier records, and its 202 takes up to 3 s longer. It also probes every earlier row shard, which no large store has measured. A part of an export can be replaced twice, for the release and for the erasure. A receipt still lists an earlier download of the summary.

**Tests.** `TestOwnerBeforeAnAliasOfAddressesKeepsTheRecipients`, `TestOwnerOfARoundBeforeARuleChangeKeepsItsSharedTrace`, on segments, shards and an export, and the scenario `owner-before-an-alias`.

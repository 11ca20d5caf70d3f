# `recover` gave up records that a replaced copy had intact

**Found by** the independent check of the operator's tools.

**Symptom.** A storage node was down and its copy was rebuilt elsewhere. Then both current copies were damaged in the same pages. For a shard, `recover` destroyed 936 of 2,000 records although the node was not attested. For a storage replica, the node returned before `recover` and deleted the only intact copy.

**Cause.** Only the loss of a whole shard waited for silent nodes. And the release of a storage replica was final, although its deletion can come much later than the check of its replacements.

**Fix.** Damage in a shard is given up only if no storage node is silent, and the holder has consulted every node that reports a copy. A released storage replica on a node that is down becomes a joining one again once no member is complete and intact. `recover` then waits for its node, the members repair from it, and it is released as usual.

**What is left.** The node still deletes its copy if it returns before any read or verification has found the damage.

**Tests.** The scenarios `replaced-copy-repairs-shards` and `replaced-copy-repairs-storage`. Both variants of the reproduction keep all 2,000 records.

The check also suspected, from reading, that the replaced copy is deleted if both members are attested. With this fix it is not: `replaced-copy-returns-after-attestations` keeps every record in 4 of 4 seeds.

**Cost.** Such a `recover` answers 409 until the node returns or is attested.

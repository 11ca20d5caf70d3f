# A jump of the uptime counts as an outage

**Problem.** Recovered or rolled-back controllers have an outdated uptime until a node reports a later one. Whatever is stamped before that report ages by the difference at once: [link tombstones](../bugs/link-tombstones-expire-after-an-uptime-jump.md), and [records, link rows, downloads and rule changes](../bugs/late-node-shortens-the-retention.md).

**Rule.** The leader commits a jump of over 5 s before it raises its clock. The jump is part of the settings, which a node applies before the uptime of the same heartbeat. Until a lifetime and a tenth have passed, that lifetime is longer by the length of the jump. Idempotency records, windows, exports and the evidence in the ledger follow, because they all use `GetRetention`.

The retention is extended only if records may have arrived under the outdated uptime: the recovered controllers have heard of a partition leader, which they commit. Otherwise each ordinary recovery from a survivor that is a month old would stop the expiry for a month, and double the disk use.

**Options that were considered, and not built.**

| Option | Why not |
|---|---|
| Carry the uptime in the calls of an adoption | An added backup is appended before any node starts, and a late node comes after the adoption. |
| Never jump, and lower the clocks of the nodes | All stamps of the lost history would lie in the future. `outdated_through` and the order of windows rely on a rising uptime. |
| Jump at the recovery, by the wall clock | A wrong clock would delete records. |
| Renew the first link batch at a jump | It covers only link tombstones. |

**Wrong guesses.**
- The jump first seemed an ordinary change of the settings. That raises their version above those of the lost controllers, whose longer retention would then not be adopted. So jumps have their own version, and an adoption keeps them.
- The retention was first extended for [1.1 retentions](../bugs/link-row-expires-with-the-extension.md), and each recovery [forgot the ingest](../bugs/second-recovery-forgets-the-ingest.md) since the one before.
- The first scenario for link tombstones passed without the fix, because a heartbeat overtook the offer. It now starts one storage node first.
- The knowledge of ingest was first only in the memory of the leader, or inferred from a round since the recovery. One of 100 runs of the scenarios failed: the late node revealed a rollback, which restarted the leader before the jump.

**Limits, by reading.**
- Below cluster version 3, nothing is committed, and a jump has its old effect.
- A jump of up to 5 s is not committed.
- If all other nodes were rolled back unnoticed, and the node that reveals it reports to a new leader before any partition leader does, only link tombstones are extended.
- A round that first takes a record over 1.1 horizons after the jump links it by the plain horizon, so it can miss a link row from before the jump.
- A collector that is cut off across the jump keeps stamping with the outdated uptime. The extra tenth covers only that much of its isolation.

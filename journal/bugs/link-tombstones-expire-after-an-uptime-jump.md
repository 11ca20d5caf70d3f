# Outdated controllers made link tombstones expire at once

**Found by** an independent tester (a model), on real processes.

**Symptoms.** After a recovery or rollback of the controllers, the replay of an erased rider's linked record was stored and returned, seconds after the completion. Controllers that were S behind shortened every adopted link tombstone by S, less an hour.

**Cause.** The leader appends adopted link tombstones again, with its own uptime. Nodes offer them before their first heartbeat corrects that uptime, and an added backup needs no node at all. The correction made them due.

**Fix.** The leader [commits each jump](../decisions/uptime-jumps.md) before it raises its clock, and link tombstones expire by an uptime that leaves the jump out, for 1.1 horizons. It needs cluster version 3.

**Cost.** One control command for each jump. Link tombstones last up to 1.1 horizons longer after it.

**Tests.** The scenario `link-tombstone-through-an-uptime-jump`, which failed 4 of 4 runs without `GetLinkExpiryUptime`, and `TestUptimeJumpsShortenNoLifetime`.

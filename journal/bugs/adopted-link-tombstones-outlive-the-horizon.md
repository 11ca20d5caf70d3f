# An adopted link tombstone stopped the expiry of all others for 13 hours

**Found by** two independent testers (models), on real processes. The first saw it once, and the second found the cause.

**Symptoms.** With a `link_horizon` below 12 hours, no link tombstone expired for 13 hours after a recovery of the controllers that had adopted one.

**Cause.** While an adoption is open, the settings are not final, and the horizon is at least its default. The adopted batch stored that horizon, and batches expire in order.

**Fix.** A batch stores the committed horizon. Nothing expires during an adoption, and the expiry adds any increase that the adoption brings.

**Cost.** None. Below cluster version 3, the long horizon used to hide some [early expiries](link-tombstones-expire-after-an-uptime-jump.md), so there the batch keeps it.

**Test.** The end of the scenario `link-tombstone-through-an-uptime-jump`, which failed 4 of 4 runs with the old horizon.

# A link row from before a jump of the uptime expired before its linked record

**Found by** an independent tester (a model), by reading and then on real processes.

**Symptoms.** With `regroup_interval: 0s`, and a `retention` and `link_horizon` of 85 s, a record named a rider just before a jump of 54 s. Six linked records arrived 80 s later. An erasure at their age of 76 s completed and left all six.

**Cause.** A link row lasts for the retention and the horizon, because a linked record can arrive one horizon later. It gets the [extension of the retention](../decisions/uptime-jumps.md), which ended 1.1 retentions after the jump. That is too early if the horizon exceeds a tenth of the retention, and no round has given the record its owner.

**Fix.** The extension lasts for the retention and the horizon, or two retentions if that is less, and a tenth of that.

**Cost.** Records stay longer by the length of the jump for up to 1.1 horizons more: 33.6 instead of 33 days with the defaults.

**Test.** The scenario `link-row-after-an-uptime-jump`, which failed 4 of 4 runs before.

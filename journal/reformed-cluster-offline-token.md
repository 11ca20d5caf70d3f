# A cluster on new machines accepts a recent offline token

**Found by** the manual, which states it as a limit, and reproduced by the independent check of the operator's tools (`kb7_reformed_cluster_stores_replays`). **A part of it is open.**

**Fixed.** The systemd unit now has a writable marker, and one request with a token that the lost cluster created [stops all ingest](completion-without-ledger.md). The script passes through the second: it sends such a token before the replay.

**Open.** The machines are new, so they have no marker, and every sender has a token that was signed offline in the last 24 hours. The cluster stores their replays.

**Why.** Its inputs are then empty disks, a secret and a recent token. Those are exactly the inputs of a first installation, which must accept batches. Only a command at every first installation could separate the two, and that would stop each installation that follows the released manual.

**Test.** `TestClusterOnNewMachinesRefusesARecentOfflineToken`, an expected failure.

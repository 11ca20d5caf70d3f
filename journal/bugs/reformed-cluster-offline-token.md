# A cluster on new machines accepts a recent offline token

**Found by** the manual, which states it as a limit, and reproduced by the independent check of the operator's tools. **A part of it is open.**

**Symptom.** The machines are new, so they have no marker, and every sender has a token that was signed offline in the last 24 hours. The cluster stores their replays.

**Fix.** The systemd unit has a writable marker, and one request with a token that the lost cluster created [stops all ingest](completion-without-ledger.md). The reproduction passes through the second.

An earlier argument said that nothing more was possible, since empty disks, a secret and a recent token are also the inputs of a first installation. It overlooked that the secret can have an age. `tombline init` now writes the time into the key, and a cluster that forms over 24 hours later lacks its ledger. A second line or the time of the file would not survive a secret manager or a rotation.

**Test.** `TestClusterOnNewMachinesRecognizesAnOldSecret`.

**Cost.** A secret has 176 random bits instead of 256. A first installation more than a day after `init` needs `fresh-start` for every token, as it did for `admin.token`.

**Open.** A secret of an earlier release has no time, and within the first day the inputs do equal those of a first installation. `TestClusterOnNewMachinesRefusesARecentOfflineToken` remains an expected failure.

**Why no fix exists.** Take two runs with the same secret file, configuration, token and clock, on empty machines. In one, a cluster on other machines erased a rider earlier that day and was destroyed. In the other, nothing ran. The nodes read the same bytes and get the same request, since a stock sender repeats nothing from an earlier answer. They must accept it in the second run, which is the documented installation, so they accept it in the first. Only a further input separates them, such as a declaration at every first installation, and that would break each installation that follows the released manual. A shorter period only moves the limit. A [retired secret](changed-secret-hides-missing-ledger.md) is such an input, and is now used.

# A cluster without its ledger completed erasures and reported healthy writes

**Found by** the independent checks of recovery and of the operator's tools.

**Symptom.** Three nodes started once without their volumes. The status had `ledger_missing`, but an erasure completed with a receipt, and the rider was back with the volumes. Without the marker file, `health` said `accepted` while every sender got 503.

**Cause.** Only ingest read `IsLedgerMissing`. Only the marker set it, and the systemd unit gave the node no place to write the marker. A token of an earlier ledger was refused, but the cluster drew no conclusion from it.

**Fix.**

- The leader proposes no completion while the ledger is missing, and the status names `ledger_missing` as its first blocker. Filing stays possible, because the erasures must precede a fresh start. The check is outside the command, so old logs replay as before.
- A valid token that another ledger created before this one formed is the same proof as the marker. The node refuses all ingest at once and commits the flag. A token of a later ledger proves nothing: otherwise a cluster that was formed by mistake could stop the real one.
- `--secret-marker-file` gives the marker a path, and the unit sets one outside the data volume.

**Not done.** An old offline token does not set the flag. Credentials may be made days before an installation, and such a cluster would stop at its upgrade.

**Test.** `TestClusterWithoutItsLedgerCompletesNoErasure`. The unit file was not run under systemd.

**Cost.** One request with a token of an earlier cluster stops ingest and completions until an operator restores the ledger or declares a fresh start. A new command, `token.mark_ledger_missing`.

# A recovery flag in the unit of a running node took effect at the next outage

**Found by** the work on [repeated recoveries](../decisions/superseded-control-logs.md), which left it as a known issue.

**Symptom.** `--recover-controllers` is added to a unit that is not restarted. After a later power loss the first controller to start recovers the group, although the others are intact.

**Cause.** The first attempt on a data directory needed no confirmation.

| Option | Verdict |
|---|---|
| Always require a code | It closes every case, but breaks each runbook and script that calls the command once. Not built. |
| Require it after an unclean stop | A reboot stops the node cleanly. Not built. |
| **Require it from a supervisor** | Chosen. |

**Fix.** The first attempt of a process that is the command of a systemd unit is refused with a code. Only a stopped node issues a code, and a start revokes it, so no code can wait in the unit of a running node. The chart refuses the flag in `extraArgs`.

**What is left.** Under another supervisor, the arguments, the environment and the data directory can equal those of a call by hand.

**Tests.** `TestSupervisorMakesNoRecoveryWithoutAConfirmation` recovered the group before the fix. `TestUnitWithALeftoverRecoveryFlagRecoversNothing` sets the variable of systemd for a real process; no systemd has run it. `TestChartRefusesAClusterThatCannotForm` has the chart.

**Cost.** A recovery under systemd takes two starts.

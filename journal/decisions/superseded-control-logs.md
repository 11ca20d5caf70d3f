# Superseded control logs and rival recoveries

## Problem

A recovery made one controller the only voter, and every other replica deleted its log when it heard of that. Three failures followed from the assumption that the recovered log is the best one and the only one: [a repeated command](../bugs/retried-controller-recovery.md), [two recoveries](../bugs/two-recovered-controllers.md) and [a stopped survivor](../bugs/stopped-survivor-deleted-its-log.md). No command can tell a destroyed controller from an unreachable one, so the design has to be safe when the operator is wrong.

## Intent

| Option | Verdict |
|---|---|
| An exit code that the unit does not restart | Kubernetes and other supervisors restart anyway. |
| Always require a code from a first call | It breaks every existing runbook, for the case in which the first call is right. |
| Refuse while a majority answers | A quorum can be absent with conflicting histories, so it needs an override, and it misses the reboot of two. |
| Record each attempt in the data directory; only a refused one needs its code | Chosen. A normal start proves that the flag is gone, and removes the record. |

A flag that is added to the configuration of a running node and meets a later power loss is still a first call. The merge below bounds its damage, and [systemd and the chart now refuse it](../bugs/recovery-flag-in-a-unit.md).

## A log that the recovery lacks

| Option | Verdict |
|---|---|
| Refuse until every other controller answers or is attested | Attestations need a leader. |
| Propose the missing commands again | They name sequences and registry versions that the recovered group has skipped. |
| Add the state of the survivor as a backup | Chosen. Forks, receipts, tokens and audit events already have merge rules, and no new command is needed, so it works before an upgrade is finalized. |

The survivor applies its whole log first, because a follower learns of a commit after the client. The backup goes through a pipe, since a node must start on a full disk. It is skipped if the leader has the last command at the same index and term, which is the usual case, and keeps `links_lost_at` out of receipts. That test was wrong at first for two recoveries of one log, which both append under the next term; a recovery now skips a random number of terms.

A restore blocks filings and joins until it ends. That is acceptable for an operator with a file, but not for a survivor that dies midway, so the leader abandons such a merge after 30 to 60 s without progress (cluster version 3).

## Two recoveries

| Option | Verdict |
|---|---|
| Serve only after all other controllers have joined or are attested | Safe, but it waits for the paperwork in every recovery. Filings now do so while a storage node is awaited too. For reads it was [built and not kept](../bugs/recovery-served-beside-other-controllers.md). |
| Nodes follow the later recovery | The earlier one is a sole voter and still accepts erasures, unless each filing asks a node. |
| Nodes stay with the first that they join | Chosen. At first a filing waited for one collector or storage node, since a rival waits for all of them. That overlooked the former quorum, which waits for none. |

The nodes need no new state: a rival awaits this controller, so its maps are provisional and do not list it as a member. When the two meet, the higher count wins, whichever has the nodes. The loser is merged before its nodes are admitted, so the choice costs exports but no request.

**What remains.** A node binds when it stores its first map, shortly after its adoption. If a leader fails in between and the node turns to the rival, both count it as adopted for reads. Exports and rider services of a superseded log are not merged, because backups have none.

## Commands that cannot be applied

A merge of rules once failed in every replica, at every start. Trying every command on the leader would double the cost of filings and late links, and hold the apply lock in their path. Only the three commands that merge another copy of the ledger are tried; all others are built or validated by their handlers.

## Checks

`stale-survivor-beside-a-stopped-one` recovers one of five controllers while the only current survivor is down, under load and faults, and requires each of its erasures once it has returned. Its first run failed in 4 of 12 seeds, and the checker was given an excuse for the time until the survivor starts. That excuse took the outcome of such a filing as unknown, so it also hid reads of the subject after the 202. Without it, 3 of 12 seeds failed, all because the list of erasures lacks a request until the merge. `LedgerLoss.MergedAt` now excuses only that. The list and the status stay available, since they show what blocks an erasure.

A deposed leader can hold a filing that never committed and that its client repeated. If it first returns after a recovery, the merge lists that erasure a second time: its log does not tell an overwritten entry from a lost one.

## What no recovery can know

[A node that only lost controllers knew](../bugs/unknown-node-after-recovery.md) and [a cluster without its ledger](../bugs/reformed-cluster-offline-token.md) each have two histories with equal bytes on every reachable disk and opposite correct results. So has a restore from an older backup: the file is the same whether or not an erasure followed it. The merge narrows only the first case, where the maps and the log of a late survivor now add what they know.

# `recover` gave up shards that another node still had

Found by the simulation, in seed 30, as soon as it checked [what a recovery may give up](#the-check).

## How it showed

A storage node was down for longer than `repair_delay`, so its shards moved to two others. It returned, those two were destroyed, and `recover` declared the shards lost. The node then deleted its intact copies.

## Cause

A node reported a copy that the layout does not name only after a holder had answered that it lacks it. A holder that is down does not answer. Two siblings: a node that is down and not named was not waited for, and a copy that lacked some rounds counted as none.

## Fix

A node reports such a copy whenever it cannot release it. No shard is declared lost while any storage node is down and not attested. If no holder is left, a partial copy becomes the holder, and only its missing rounds are reported as damage. Test: `TestRecoveryKeepsCopiesOutsideTheHolders`. Cost: the report field `is_partial`, and `recover` may need one more attestation or call.

## The check

Before each `recover`, the simulation notes which batches the surviving disks can read whole. Those must be returned whatever the report says. Two new operations remove or damage two to five files of one store. One is followed by rounds, a drain of the intact copy and refused recoveries; the other by the loss of that copy.

A first version counted the records of files with a flipped bit. The audit finds the ID of a record whose time is destroyed, so those files are left to the scenarios that count pages.

| The check was relaxed to | Now |
|---|---|
| No drop count or time bucket after any log recovery | Both are checked. Only drops before the recovery, of batches whose slot was in that log, may be missing |
| Any number of duplicates of a batch that may repeat, and no need to store it | One more for each recovery of a log that had its slot. Its first answer still requires its records |
| A duplicate in any added partition | Only if its slot came from a recovered log |
| A receipt that counts once more for each recovery of any partition | Only for those of its slot |

One exemption is new: after accepted damage in a partition, earlier links may be lost, as `links_lost_at` says.

## What the check has found

Seed 1269 showed [a count without the tail of a recovered log](spill-after-a-log-recovery.md). One of 108 runs of `several-damaged-files-and-a-lost-disk` showed [a salvage that lost links](link-rows-of-a-salvage.md), which led to the new exemption above.

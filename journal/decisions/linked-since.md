# A receipt that claimed links which did not exist

## How it showed

The independent checks of recovery and of the operator's tools found it. A root names a rider under a spelling that becomes a rule, or precedes the upgrade from e9dc277. Its children arrive seconds after the change. The erasure leaves them, although they arrived after the `linked_since` of its receipt.

## Cause

Link rows are derived once, under the rules at the arrival of the naming record. The backfill finds matches but makes no links. `linked_since` was the time of the change, while a child can follow its root by the link horizon.

## Fix

`linked_since` is one `link_horizon` after every partition has logged the change, so it can lie after the completion. The horizon is uptime, so the ledger keeps it as that, and each discovery postpones the time by any outage of the controllers. Nothing is added if no partition has cut a record yet, so rules in the configuration of a new cluster cost nothing. Earlier receipts keep their bytes.

## What remained

The receipt was true, but those children stayed until [derived links](derived-links.md). I worked out link rows for the last horizon of backfilled data, and did not build them:

- A backfill cannot add rows to link shards, which only rounds write. It would have to send its links through the partition logs, and for a common key that is a link row for every trace of 12 hours.
- I13 requires a link to be durable before its naming record is scrubbed. Scrubs, merges and rounds all apply new rules as soon as a node has them, so each would have to wait for the log, or the first erasure after the change destroys its own evidence.

## Tests

`TestLinkedSinceFollowsTheRulesOfTheErasedKey` now requires the horizon, also across an outage. `TestNewAliasLinksEarlierNamingRecords` checks the receipt on real processes.

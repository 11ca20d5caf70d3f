# The trace of a record

**Problem.** A log record [can state its trace in text](../bugs/trace-id-in-text.md), and a text can have the length of a binary ID.

## Where it is decided

| Option | Result |
|---|---|
| In the parser | It runs on the receiving node, on the leader and, for a gzip body, on each follower, with different releases and no rule version. |
| At each use, leaving the field empty | Indexes, rounds, queries and exports all read the field. |
| **On the leader, from the parsed row, under the matcher version of its rules** | Chosen. The entry has the result, so no format changes and no replica can disagree. |

## Placeholders of 8 bytes

The manual defined a placeholder as up to 10 characters without a digit other than 0. Applied to 8 bytes, that also takes real IDs of 64-bit tracers out of their traces, which keeps addresses.

| Rule | Share of random 64-bit IDs, computed |
|---|--:|
| Printable, without a digit | 1.6 in 10,000 |
| Words, with at most two capitals | about 2 in a million |
| The same, but beside a random span ID only with `trace` in it | below 1 in a billion for those records |

The last was chosen. The remainder are equal bytes: `untraced` is a valid ID. For 16 bytes the share is below 1 in 10^12, and that of 16 hex digits 1 in 10^17.

My first version also took 16 letters for a word. Four scenarios of the simulation, whose trace IDs are random capitals, lost their traces and failed. A sender can generate IDs like that too, so 16 characters now need punctuation or `trace`.

## Which keys

Only the whole key `trace_id`, and only at the top level of a body. `parent_trace_id` or a nested `link` names another trace, whose erasure must not take the record. The field of OTLP precedes an attribute, because an SDK has set it from the context.

## Stored records

The scan of the upgrade also resolves each stored ID. A segment with one that changes is rewritten, because a patch cannot move a row in the trace index. A row that leaves a placeholder loses its owners, and one whose ID only changes its form keeps them. A record that names a rider then leaves a derived link for its new trace.

That was not enough. After one `link_horizon` a trace has no link rows, and is erased by the owners that its round stored, which a moved row lacks. So a removed record from before the upgrade always leaves a derived link. For one retention, an erasure then takes a link tombstone for each older trace too, as after a loss of link rows. The layout knows only the round of the newest rule change, so in an upgraded cluster each later one starts that period again. I did not measure it on a month of data. `TestUpgradeGivesStoredRecordsTheirTraces` stores each form at cluster version 2.

No backfill reaches these, all of which arrived before the `linked_since` that the upgrade sets:

- A record that was rejected before the upgrade. Nothing of it was stored.
- The text records of a trace whose erasure has completed and whose link tombstone has expired. Nothing names the rider in that trace any more.

An erasure that is filed during the scan has [its own decision](erasure-during-the-upgrade-scan.md). [Rounds](../bugs/round-bypasses-the-upgrade-scan.md) and [exports](../bugs/export-misses-the-upgrade-scan.md) were on this list too.

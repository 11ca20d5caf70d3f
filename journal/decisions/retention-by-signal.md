# Retention by signal

**Problem.** Spans are 81% of the records, and operators often keep them for less time than logs. There is one `retention`. This was designed and **not built**; the figures are limits in the code, not measurements.

| Option | Why not |
|---|---|
| Hide a signal in reads, and delete it with its window | It frees no disk, and claims a deletion that has not happened. |
| Windows or shards for each signal | Up to three times the runs, blocks and lookups of each erasure and read, for every user. It does nothing for stored windows. |
| A layout field for each signal, like `RowsExpiredThrough`, and a rewrite of each block without that signal | The right shape, but it loses links, as follows. |
| The same for metrics only, which link nothing | Safe, but points are a tenth of the records. |

A log record is linked to a rider by a span of its trace. Normally a round stores that owner in the log row, which then needs no span. After a rule change or an upgrade of the matcher, the span can be the only evidence. Today both expire within a link horizon of each other, so only the traces across the edge of a window need a retained link, and the budget for those is 131,072 traces an hour. If spans expired first, every such trace with a log record would need one. An alias that is only in spans would exceed the budget by orders of magnitude, and the logs of an erased rider would stay.

Keeping the spans of such windows for the longest retention avoids that, but can double the disk use after any rule change, on disks that were sized for the shorter one.

**Next step.** Before a signal leaves a window that precedes a rule change, join that window again as a round does, and store the owners in the rows that remain. That is a new distributed task with its own commit. Exports, the restoration of a lost history, storage replicas that no round has taken, and `verify` also assume one retention.

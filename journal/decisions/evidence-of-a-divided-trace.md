# Each part of a divided trace carries its evidence

**Problem.** A trace above a limit of one batch is [stored in parts](../bugs/split-divides-a-trace.md). With an erased rider in the first and nine others in the last, 9 of 250,009 records stayed on real processes. The parts need the verdict of the whole, and a retry needs the same parts, also after an erasure or a rule change.

| Option | Verdict |
|---|---|
| Move the identities into the first part | Not built. The parts would depend on the rules, so a retry would conflict or store records twice. It is also too weak: a later part with an erased identity drops its own unnamed records, whatever an earlier one had. |
| Send all parts for their links first, then for their records | Not built. It doubles the work, needs a flag that withholds pending markers, and an erasure between two parts sees half of the values. |
| Send the owner list of the trace with each part | Not built. It has no size limit, but the leader would log digests under the rules and tombstones of another node, which can be stale, and could then keep an erased rider's trace. It needs a new field. |
| **Send a few records of the trace with each part, as rejected rows** | Chosen. A rejected row already links without being stored, so no message or format is new. The leader reads them under its own rules, and a subset of the trace cannot keep what the whole would erase. |

No digest covers the evidence, so the parts and their IDs are as before. The empty batch that takes the ID of the range carries it first, which logs all values in one entry.

**Selection.** For each key, the smallest record of up to 17 values, and of as many erased ones, which veto and do not count. Nine would do, but the leader may have newer tombstones: with 17, eight of them can be erased meanwhile.

**Wrong guesses.** The first version took the first record of each value, so one huge record could use the quota and then exceed the limit of the evidence. It also cut that evidence by size alone, which kept the small record of the erased rider and started its late link before the nine large ones were logged. That would have erased more than before. Incomplete evidence now names no erased subject.

**Cost.** Only for such a trace: one more parse and match of its records, and in each part the evidence and its link rows. Each part of an erased rider's trace waits for a provisional entry. The worst case tried was 250,000 logs and five records with 900,000 identities each, on three processes of an overloaded machine. It got the right verdict after 175 s, with 1.3 GiB in a node. That is one run, in which every empty batch still carried the evidence. A run with it in only the first was stopped after 170 s, and one without any evidence after 120 s, both including their builds, so the share of the evidence was unknown. [A later comparison](../bugs/selection-of-evidence-nears-the-memory-limit.md) in cgroups of 1 GiB has it, and led to a fix.

**What remains.** The evidence has at most 24 MiB, above the 20 MiB that the gateway receives, and half of the limits on subjects and tokens. Without that bound, evidence near a limit would leave each part one record. Values that are only in larger records count when their part arrives (`TestEvidenceBeyondItsLimitsSharesATrace`). Below cluster version 3 no rejected row is sent.

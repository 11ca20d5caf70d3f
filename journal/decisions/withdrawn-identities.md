# When a stored identity stops counting

## Problem

A link row says "identity X" under the rules of its arrival. Later rules can read that record otherwise, and X then [vetoes or links wrongly](../bugs/identities-of-earlier-rules.md). But the link row can also be the only evidence of a true identity: its record was of a dropped service, was malformed, has expired, or went with another erasure. An upgrade makes every stored link row outdated at once.

## Options

| Option | Verdict |
|---|---|
| After a rule change, believe only the records | Each identity without its record loses its veto, and a mention erases that rider's trace. |
| Believe the link row unless the records name the same digest at another level | Misses a value that is no longer named at all, such as a login under a value pattern. Wrong for a rider whose identity is gone and whose trace also mentions them, which is usual. |
| Rewrite link rows in the backfill | Link rows of a batch must be equal in all copies, and those of a round are cumulative. |
| Match the record under each earlier rule version, and withdraw what only those find | Chosen. The record that produced the identity is the evidence against it. |

A withdrawal is a marker in an owner list, so it takes the way of every other value without a link row: record, derived link, retained link. It has to, because the record that contradicts `user:N_profile` is the one that the erasure of N removes.

## Releases that cannot be run again

The matchers of 0.2.0 and 0.3.0 are not in the binary. `LegacyReader` runs the current one and takes each value of a key that is no plain identity now for one that was.

- For most forms that is certain. For a mention it is only presumed, because 0.3.0 read `for user: {"id":N}` as an identity and `user_N` as nothing. A presumption holds only if a record names another identity.
- The report said that 0.3.0 stored the whole of `user_id=A,B,C`. The first fix believed it, and that trace kept its address. Running the old matcher showed `A` for the bare list, and the whole only for a quoted string.

## Compatibility

An upgrade from 0.3.0 scans before it is finalized, so the markers in derived links cannot wait for cluster version 3. They use the 32 key IDs under which 0.3.0 stored variants, which every release carries along and ignores. The read of records that returns markers first waited for that version, and [now does not](../bugs/outdated-identities-that-remain.md#before-the-finalization).

## What remains

A record that names nobody under the current rules leaves no marker when it expires or is removed: finding out would match every expiring record once for each rule version. Its identity then stands, which keeps records.

## Cost

One erasure of a rider with 10,000 traces, on three nodes that share four cores of a busy machine. Each cell has the range of three alternating runs of 0.4.0 and of this code, which also has the other fixes of the release. CPU is that of all nodes until the completion.

| Traces | Completion, 0.4.0 | Now | CPU, 0.4.0 | Now |
|---|---|---|---|---|
| The rider is their identity (the first erasure of the cluster) | 2.3 to 3.3 s | 3.2 to 4.3 s | 0.75 to 1.03 s | 0.96 to 1.29 s |
| Only a mention, which takes the second read | 0.8 to 1.1 s | 0.6 to 0.9 s | 0.63 to 0.96 s | 0.49 to 0.87 s |
| A vetoed mention | 0.6 to 0.7 s | 0.4 to 0.6 s | 0.48 to 0.60 s | 0.53 to 0.59 s |
| After an alias: their identity | 0.6 to 1.6 s | 0.6 to 1.3 s | 0.58 to 0.74 s | 0.68 to 0.97 s |
| After an alias: only a mention | 0.6 to 1.2 s | 0.9 to 1.0 s | 0.63 to 0.81 s | 0.96 to 1.27 s |
| After an alias: a vetoed mention | 0.4 to 0.5 s | 1.1 to 1.4 s | 0.49 to 0.58 s | 1.55 to 1.94 s |

So a contested trace from before a rule change costs about 120 µs more, and its filing took 0.15 to 0.18 s instead of 0.08 to 0.11 s. Acknowledgements and rounds under load were not measured.

In a cluster of one node of 0.4.0 and two of this code, a removed record withdrew its identity under a new controller leader, and the trace stayed as before under the old one. All nodes then went back to 0.4.0 and completed another erasure (one run).

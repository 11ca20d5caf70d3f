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

An upgrade from 0.3.0 scans before it is finalized, so the markers in derived links cannot wait for cluster version 3. They use the 32 key IDs under which 0.3.0 stored variants, which every release carries along and ignores. The read of records that returns markers is a new request, and waits for that version.

## What remains

A record that names nobody under the current rules leaves no marker when it expires or is removed: finding out would match every expiring record once for each rule version. Its identity then stands, which keeps records.

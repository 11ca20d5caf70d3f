# Series in text

**Problem.** A check on real processes sent 18 texts with two IDs after one key. After the erasure, 13 stayed and their replays were stored: `user_ids=N and M`, `user_id changed from N to M`, `user_id: M -> N`, `user_ids=M,,N`. The list reader knows three separators, and the fallback applies only to a key without a value.

**Decision.** One rule without separators: in the clause after a key, each value with the form of the first matches, unless a word names it ([the rule](../../docs/reference/matching.md#series)). It only removes its record. All 18 texts now go.

## Which word names a number

`and` and `trip` differ only in their meaning. The options were measured on the 51,958 distinct lines of the six collections in [mentions-in-text.md](mentions-in-text.md), with all 925,544 numbers treated as erased. Those lines have few subject keys, and the rule adds one match to them: `User1` in `"user":["User1","User1"]`. So each of their 24,430 fields with a long number was also renamed to `user_id` in turn. Any other number that then matches is counted as wrong.

| A word names the next number if it is | Wrong matches | Added | Misses |
|---|--:|--:|---|
| Before the rule | 180 | | 13 of 18 texts |
| A usual entity or `id` | 249 | 69 | |
| That, or has 5 bytes. **Chosen** | 218 | 38 | `N previously M` |
| That, or has 4 bytes | 200 | 20 | Also `from N`, `N into M`, `N with M` |
| Not in a list of conjunctions | not built | | Every other language |

By a model's reading, about 5 of the 38 are further values of the renamed field, and so right. The rest are counters with short names, as in `Seq 1234567890, Ack 1234567899`. So 0.14% of the keyed fields gain a wrong number, and a record goes only if that number is erased. The logs are from infrastructure, and say little about application prose. 300,000 generated near misses had no wrong match.

Three former non-matches now match on purpose: `user_id=M N`, `user_id=M,Oslo,N`, and `user_ids=N`. The last was taken for a count, but is what `",".join(ids)` writes for one rider.

## Suffixed identities

Eight values such as `user.id=48213007_x` beside that ID made the rider's own trace shared. A link row is counted on arrival and has only digests, so it cannot tell later that they have one stem.

| Option | Result |
|---|---|
| Do not count a suffixed value, as for `_profile` | Rejected by reasoning: if real IDs have the form `48213007-no`, no identity vetoes a mention, and a job is not shared under other keys. |
| Count a 16-bit bound of the stem instead, and keep the value under a key ID of its own (b1da8ddf) | Built and removed. Earlier releases stored such a value under the key itself, so after the upgrade each rider counted twice, and a trace of 5 to 8 riders with IDs such as `48000100-no` kept its records. A history check across an upgrade found that. We had seen the double count and wrongly judged it too rare. No merge can repair it, because a bound cannot be traced to its subject. |
| State it | Chosen. By its syntax each value is an identity, and can be another person. The receipt counts the trace, and a `value_pattern` prevents it. |

# Matching subjects

## Problem

Every string of every record must be searched for a key followed by a value, behind any escapes, in a few hundred nanoseconds a record. A miss lets erased data return, and the digest can never change.

## Prefilter

The shortest default spelling has 6 bytes, so every occurrence covers a whole 4-byte gram at some multiple of 3. The prefilter hashes those grams into a 2 KiB bit set, and looks for `%`, `\` and `"` in the same words. Only a hit reaches the exact scan. A shorter operator key lowers the stride, down to 1.

Nanoseconds a record for parse and match together: minimum / median / maximum of 15 runs, builds alternating, on a shared 32-vCPU AMD EPYC guest whose load average was about 30. Parsing is about 300 (lean) and 650 (rich) of the medians.

| Build | Lean | Rich |
|---|---|---|
| 4-byte loads, a branch for each gram, `{` as the sign of JSON | 369 / 675 / 1,040 | 1,555 / 1,816 / 2,340 |
| **8-byte loads without branches, `"` as the sign of JSON, a direct case for string attributes** | 350 / 623 / 835 | 973 / 1,505 / 1,811 |
| Plus a cache of the last digested value | 446 / 587 / 1,384 | 1,448 / 1,706 / 2,399 |

`{` was a poor sign of JSON: route names such as `/trips/{id}` all took the exact scan.

The cache of the last value gained nothing that could be told from noise, and was dropped. SipHash is about 2% of the profile, so there was little to gain. What does repeat (resource, scope, name) is scanned once for a run of rows.

### Teddy replaces the grams

The gram filter cost a call and a mispredicted loop for each key and each value. Teddy compares the first four bytes of every pattern at 32 offsets with AVX2, and returns the offset of the first candidate. One search therefore covers a whole attribute list, framing included, and the scalar attributes before the candidate are skipped. The exact scan also jumps from candidate to candidate. A length byte that equals `"` or `%` only costs a false candidate. Other processors run the same tables as a shift-and loop, whose speed was not measured.

`BenchmarkStages`, side by side at a load average of 50, two runs: matching went from 339 and 410 to 192 and 219 ns a lean record, and from 1,291 and 1,444 to 644 and 657 ns a rich one. With many operator keys the six buckets fill up, and more offsets reach the exact comparison.

## Digest

SipHash-2-4 with 128 bits of output, under a key derived for each subject key, so only the value is hashed. At 2% of the profile it left no reason to try AES-CMAC. The golden vectors come from a separate Python implementation.

## Choices where the interface is silent

Removing a record that says `user_id r-1` costs little; keeping it breaks the promise. So doubtful spellings match: white space and `/` as separators, lists, XML elements, `+` in a query string, and dotted paths in JSON text. A longer identifier (`parent_user_id`) does not, since it names somebody else.

Decoding escapes and scanning again would make `"userId":"r-1\"x"` match `r-1`. Each decoded byte therefore carries the pass that produced it, and a quote closes a value only if it was escaped no more deeply than the opening one.

When a key becomes an alias of another, every spelling probes both keys. Probing one way only would let a person who was erased as `customer.id` return as `user.id`, after the operator had declared them the same.

## Hostile text

`=` is no delimiter, so each key in `user_id=user_id=…` starts a value that runs to the end. Values in text are capped at 1,024 bytes, which makes that linear, but two cases were still slow. Time for 4 MiB, single runs:

| Text | Before | After | Change |
|---|---|---|---|
| 100 keys, then only dots | 4,959 ms | 7 ms | The lookahead over dots stops at 16 |
| Only keys | 988 ms | 267 ms, refused | Long values count several times against `MaxProbeCount` |
| Keys with four long readings each | 1,000 ms | 184 ms, refused | The same |
| Lists that open inside each other's quotes | 776 ms | 529 ms | None; linear, about 130 ns a byte |
| Plain words | 2 ms | 4 ms | |

## What the tests found

The property that JSON text matches whatever its structure matches failed on `["a\"{b", {"user": {"id": …}}]`: the brace inside the string opened an object and inverted the quotes after it. An outermost object now needs a key and a colon.

`FuzzText` compares the matcher with a naive one built from regular expressions, under four rule sets with different prefilter strides: 3,679,050 executions in 10 minutes on 2 workers, no failure. The two share no code but have one author, so they can share a misreading of the interface.

# Mentions in text

**Problem.** Some texts cannot be decided: `user_48213007`, `user_id=731,732,733`, `Created patron for user: Patron(id=7)`. Release 0.3.0 guessed with word lists, and a guess decided a whole trace, so it often matched nothing and the rider's record stayed. Six further layouts were missed on real processes: a Kafka header, a DynamoDB statement, a multipart body, a PostgREST filter, a Sentry tag and UTF-16.

**Decision.** A doubtful value is a mention, which costs its own record ([the rules](../../docs/reference/matching.md#levels)). One fallback replaces further parsers.

Seven word lists went: creation verbs, endings of nouns for people, three lists of nouns and two of table prefixes. Two that were meant to go stayed. Without the participles, `boughtByUser: [{"id":7}]` would match nothing. Without the words that tell a cache key from an image, `views/user:7` would stop keeping a second rider's record. The package was expected to shrink, and grew from 8719 to 9531 lines without tests: the fallback, lists, affixes, operators and value patterns outweigh the lists.

## Options

| Rule | Option | Result |
|---|---|---|
| `user_V` | Always a mention | Rejected by reasoning: it removes the records of the rider whose ID is `user_48213007`. |
| | Unless the record has that token as a whole `user.id` or `user.name` | Chosen. It must wait for the last layer of escapes, and makes the spellings of these keys depend on each other in `Subtract`. |
| Lists | Every element | Rejected by reasoning: `user_id=48213007,200,512` goes with rider 200, and `48,213,107` with rider 48. |
| | Elements with the form of the first | Chosen. A 9-digit ID with commas still matches three short IDs. |
| Fallback | The word "user" is a key | Not built. On the logs below, 475 long numbers follow "user" within 30 bytes, and nearly all are ports, times and other IDs. |
| | A whole key, and any unassigned number within 512 bytes | 22 of 10,000 near-miss texts matched: `count(user_id) = N`, and the `id` of another log entry. |
| | The same within the key's entry; an argument needs no value | 0 of 10,000. Chosen. |
| Operators | Any word and a dot | Rejected by reasoning: `anna.berg@example.com` goes with `berg@example.com`. The operators are a closed grammar. |

## Comparison with the releases

The code of 0.2.0, of 0.3.0 and of the new matcher ran side by side on 1,510 texts from the tests and on 9 million mutations of them, with 12 forms of ID and 3 encodings. The first 3 million found three faults of the new rules, all fixed:

- `{ID:7 Note:5stars UserID:8}` and `Link:/?userId=8` hid rider 7.
- `email=gt.ada@example.com` outside a query string became a comparison, and stopped linking.
- `Trip loaded for user: {"id":7}` was still an identity, because its verb ends in "ed". That was so in 0.3.0 too.

The last 6 million had 21.7 million matches of 0.3.0, and the new matcher lacked 1,736 of the planted ID. A search for a usual entity or a second user ID in the text explained all but 5. Two of those had such an ID under another spelling, and three a space after `eq.`, which is now read again. This is a check by pattern and by samples, not of each text. One weaker value became an identity on purpose: 0.3.0 took the `>` of `<entry key="user_id">7` for a comparison.

`TestMatcherFindsWhatTheReleasedMatchersFound` keeps the 7,762 matches of both releases in 2,314 unmutated texts. Matches are withdrawn in 114 of them, nearly all since 0.3.0; the reasons are model-labelled. `{ID:7 Note: UserID:77}` remains undecidable, and is read as an empty note.

## Real logs

The distinct lines of the samples of logpai/loghub (dd61d09), fail2ban/fail2ban (749cbebc), crowdsecurity/hub (83ce876e9), percona/percona-toolkit (5f190da1d), wvanbergen/request-log-analyzer (b83865d) and SEKOIA-IO/intake-formats (acc8af960): 51,357 lines with 573,743 numbers. Each number was treated as erased, which is the densest case.

| | 0.3.0 | New |
|---|---|---|
| Numbers that match `user.id` | 64 | the same 64 |
| Digests under all keys | 77,811 | 77,835 |
| Further numbers by affixes | | 6, all right, such as `device_154954837021` |
| Further numbers by lists, objects or the fallback | | 0 |
| Matches that now also link a trace without an identity | | 4 of `user.id`, as in `Invalid user 123456`, and 13 of `session.id` |

By a model's reading, about ten of the 64 are Unix accounts or logins, and wrong in both. The 475 unmatched numbers near "user" held no miss under a declared key; those of people were under `UserKey`, `ActorID`, `profileId` and `uid`, or an `id` beside a `username`. These logs are mostly from infrastructure and security products. They bound the wrong matches, but say little about misses in application logs, and single lines do not test the fallback across lines.

## Time

Nanoseconds a record in `FillNamings`: the minimum of 201 alternating runs on one core of a loaded machine. The medians were up to twice as high, with similar ratios.

| Input | 0.3.0 | New |
|---|---|---|
| Lean workload, three times | 293, 280, 369 | 265, 249, 358 |
| Rich workload, three times | 954, 946, 963 | 892, 900, 895 |
| loghub; the other logs were between 1% faster and 5% slower | 1,020 | 988 |
| `user_id=48213007` in a line | 2,267 | 1,718 |
| `{"userId":"r-1000050"}` | 2,786 | 2,918 |
| `user_48213007` | 1,170 | 1,240 |
| `user:48213007_profile` | 5,388 | 6,015 |
| A list of three | 2,401 | 2,722 |
| An object after a sentence | 17,037 | 14,101 |
| The fallback | 2,584 | 3,352 |
| `email=ilike.…` | 2,958 | 4,631 |
| UTF-16, which was not read | 143 | 2,613 |

The rules alone cost 6% on the lean workload and up to 10% on the logs. Reading an owner's operator once, and a table for the bytes of a key, recovered most of the latter. A shortcut past the recognizers for decimal IDs gained nothing on the workload, whose IDs are hexadecimal; with those too, it gains 15%. Twelve hostile texts of 256 KiB take at most 130 ms more than before.

## The upgrade

Raising the version would have given every erasure of 0.3.0 the readings that only older erasures keep, such as the first cell after a header, because those depended on the sequence of the latest upgrade. `Upgrade.LegacyEnd` separates the two. `TestUpgradeErasesWhatTheThirdMatcherMissed` opens a cluster that 0.3.0 wrote.

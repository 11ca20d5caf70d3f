# Checks at filing, and one reader of lists

## Problem

The completion protocol proves that no record matches a digest. It cannot know whether the digest is the person's. At e9dc277, `service.name=trip-api` and `user.id=null` erased everyone, `Ada <ada@example.com>` and a pasted header row erased nobody, and all completed. The CLI had a careful reader, the console a second, naive one, and the API none.

## Where keys are refused

| Option | Result |
|---|---|
| In `Rules.Extend` | Rejected. It runs inside a control command, so a replica that replays an old log would diverge, and stored rules would stop loading. |
| Before the proposal, and when the configuration is loaded | Chosen. |
| By the share of records that a value matches | Not built. It needs every partition to be readable at filing time, and cannot see future records. |

The lists compare words, so `ServiceName` and `dd.trace_id` are covered. A first version refused every key with five digits in a row as a misplaced value, which also covers legitimate generated keys. It now needs the whole key to look like an ID.

## Rules that e9dc277 stored

Dropping such a key from the matcher would end the silence of a service. But `name` may have been an alias for a real person's name, and `host.name` their laptop, and then the person would return. So the tombstones stay. Queries ignore the rule, and new erasures cannot use it. Checked on a directory written by the released binary: the `trace_id` count went from 0 to 1, and a file filed before the upgrade replayed.

## Refuse or repair a value

`r-2; r-3` could be split and `Ada <...>` unwrapped. But a wrong guess is permanent, and a refusal costs a minute. Values are refused, with `literal` as the override. There are two tiers. Every request gets the checks that almost no real identifier fails. Text that people type also gets those that a real one sometimes fails, such as a space in an ID. A decomposed accent needs no guess, so the matcher compares composed forms instead.

A reference cannot be tested with the matcher's definition of a distinctive value, because `CASE-1042` is one. Looking it up in stored telemetry would give a token without the scope `query` an oracle. So it is checked by form, and a name or a plain number passes.

## The endpoint

| Option | Result |
|---|---|
| Parse on the node, and return requests for the client to file | Rejected: no answer may echo a value. |
| The node parses, counts and files, and answers by line | Chosen. The console shows its own copy of each line. |

The endpoint keeps no state, so each page of 10,000 rows sends and parses the whole file. At the limit of 250,000 rows, filing and completion took 34 s, and 13 s with the old client's local reader (one run each, on a shared machine). The node peaked at 332 MB, its peers at 150 MB.

The idempotency key is derived from the content of a row. The console's random key did not survive a reload.

131 generated variants of three sample files found one silent misread: a name in Markdown emphasis was accepted. It is now refused.

## Withdrawn downloads

Browser storage would tell only one browser, and the holder's manifest ends with the export. The manifest also passes its download list on to a replacement, so it would name files that nobody has. The catalog therefore has one record for each downloaded part, at the cost of one more control commit for each download.

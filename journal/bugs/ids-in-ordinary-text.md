# IDs survived in ordinary text and attributes

**Found by** the independent checks of filing and of edge cases. Each row is one of their scripts.

| Case | Cause | Fix |
|---|---|---|
| An address in text | Only the longest address was read, and an apostrophe was judged by the byte after the domain. | Further readings: after a string prefix such as `b'`, without a file extension, and up to a dash in the top-level domain. `'o'brien@…'` no longer matches `brien@…`. |
| A form-encoded query | `+` was a space only directly after the key. | A form value with `+` is also read as a text of its own. |
| A truncated attribute | An attribute was unwrapped only if it ended in a bracket. | One that starts with a bracket or a type is too. A plural key takes a list with commas. |
| A wrapped ID in an array or map | Only a string directly under a key was unwrapped. | The key is the path of the value. |
| SQL and tables | Ten limits of the readers. | Prefixed literals, line breaks, aliases across joins and subqueries, long statements, one column, more characters in a header, and quoted line breaks. |
| An ID before CJK punctuation | Only brackets and quotes were delimiters beyond ASCII. | Other punctuation adds readings. It does not count among the four delimiters, so no earlier match is lost. |
| A large double | The digest had the exact integer, and queries show the shortest form. | Both match. The sender has lost the original digits, and 256 IDs share that double. |
| A `Long` of protobuf.js | `low` was no label of a value. | The two halves are combined, so `{low: 7, high: 1}` is not rider 7. |
| A numeric ID in a table | Cells with spaces ended an aligned table. | A row counts if all its cells align with the header. [Pickle, Perl and Hibernate](../decisions/values-near-keys.md#the-last-known-cases) have their own entry, and [`user_48213007`](id-joined-to-its-owner.md) is open. |
| The record of another rider | Two statements with `$1` shared their parameters. | In the log of a PostgreSQL server they belong to the last, because a prepared statement has one command. Elsewhere a batch may share them, so both still match. |

## What failed

- Replacing `+` in the whole text would make `?user.name=Ada+Lovelace` match the name `Ada`. So only the value is read again, without its key.
- The near-miss property then found a path-escaped statement taken for a form value. A value that has `%20` is not form-encoded.
- Unwrapping every attribute with a bracket made `a"{b` match `a`.
- With a CSV cell of several lines, the layers before its quote was decoded took the second line for a row. A row with an unclosed escaped quote now ends the table in that layer.

The independent check of these changes found more. Four were matches or links that my exceptions had taken away.

| Input | Fix |
|---|---|
| `/*user_id='r-1'*/` was taken for the wildcard of a route. | A parameter must be followed by an element, a bracket or a constraint. `*/` also ends a value. |
| `missing user_id` above a line with one comma was taken for a header. | The key must start its cell. |
| `/jobs/run/user/7` and `process_user_ids` were taken for accounts. | The path must start there, and the key must end in `id` or `name`. |
| `.parquet` and `.docx` were not in my list of extensions. | Any further label that the Public Suffix List, in `golang.org/x/net`, does not know. |
| A form value with a literal `@` was skipped. | Only if each `+` can be the tag of an address. |
| `FROM trips t, users u`; the account of a process in capitals, Python and YAML. | Read like their siblings. |

## Checks

The near-miss property passed 1,000,000 seeds, and `FuzzText` 699,000 inputs. On 1.5 million mutated pairs of formats, outside the cases of Hibernate and PostgreSQL, the old matcher found 61 values that the new one does not. Those that I sampled were cells of several lines and misread literals.

**Tests.** `TestEachFormat`, `TestTokenBoundaries`, `TestAttributeMatchesLikeItsText`.

**Cost.** See [the classifier](../decisions/values-that-identify-nobody.md). A form value with `+` is copied and scanned again.

# Reading a value near its key

## Problem

A plain number is a person only near a subject key, and loggers put colors, types, objects and SQL between the two. `user_id=7 bytes=48213007` must not be erased for rider 48213007.

## Options

| Option | Result |
|---|---|
| Every token within some bytes of the key | Not built: it takes the neighboring field. |
| A parser for each format | Not built: lines mix formats and are truncated. |
| Small readers that start at the key: wrappers, objects, pairs, SQL, tables | Chosen. The reading of e9dc277 still runs beside them, and new kinds of escapes come after the old ones, so nothing stops matching. |

Only the shortest plausible reading *names* a subject. Placeholders, prose and still-escaped text merely match. So did `/users/7` and `user:7` at first, because `/users/me` would name another person and unlink a record from its trace. That left the child spans of a request whose only ID is in its path, so such an element now names its value if it has the form of an ID.

## What the tests found

- My own list of formats passed, and then 13 of 106 outputs of real libraries and servers missed a numeric ID: slog quotes its structs, Node prints `Map(2) {`, PHP has four dump formats. All matched with a distinctive ID. They now pass with both.
- The near-miss property found `user_id = ? [48213007 ns]` bound as a parameter, `</user><id>` read as an opening tag, and `user={note:&#34;id=7&#34;}` parsed before its quotes were decoded.
- A CSV header that ends in `user_id` matches the first cell of the next line. e9dc277 did so too, and a match cannot be taken back, so it stayed [at first](#the-last-known-cases).
- 16,161 texts of repeated fragments took up to 4 µs a byte at 32 KiB. At 128 KiB the slowest took about the same for each byte, on a machine whose noise was a factor of 2.5. That is 17 layers times the lookahead, so both now count against the probe limit of a batch.
- `FuzzText` ran 1,933,435 times and `FuzzTokenRuns` 325,111 times without a failure.

## A second sample

73 further outputs of real libraries (Knex, Kysely, Drizzle, Sequelize, bson, sqlite3 and others) missed a numeric ID in 15. Of about 140 lines that a model wrote from memory of other software, 35 missed it. So each new sample still finds a fifth that the readers lack. With a distinctive ID only pickle and `user-ID` missed.

- One line removed the wrong record. Hibernate logs each parameter on a line of its own, ending in brackets, so the first was bound to the last placeholder. They are now bound by their numbers.
- Added: bindings before their statement, `@p0`, quoted table aliases, tables aligned by spaces, HTML cells, `/users?id=7`, MySQL's duplicate entry and triples with `=`.
- Added later: the quoting of `shlex`, HTML tables with a header row, and pydantic's three forms of an error. The new formats changed the draws of the near-miss property, which then found another wrong removal: Hibernate's numbers counted the placeholders of an earlier statement without parameters. A list also bound across lines whose ends were still escaped. With both fixed, 74 of a million seeds still failed, against none of the 10,000 that the test runs.
- Left [until later](#the-last-known-cases): pickle, whose integers are binary, and Perl's class after its object, which needs a backward scan through quotes.
- `user_48213007` stays unmatched on purpose. `usr_48213007` is a whole distinctive ID, and rider 48213007 may be someone else.

## Readers that ran into the next entry

204 of 3,000,000 seeds failed. Removing entries and encoders from each text while it still failed left six classes. Each needs at least two entries in one text, and each was a fault of the matcher: the generator is unchanged.

| Seeds | Fault | Fix |
|---|---|---|
| 100 | Hibernate's parameter 1 bound to an earlier statement if the last parameters were missing. Only one gap between placeholders was checked for a new statement. | Search back to the last statement boundary. `and`, `or`, `limit` and `offset` start none. |
| 41 | An HTML table without `</table>` took the rows of the next one. | Text between rows ends it. |
| 37 | `INFO next entry` passed as a row of two columns and an index, so the table went on. | A row has padding, or a word aligned with every name. |
| 21 | An escape hid the label of a list (`\nparameters`, `\"bindings\"`), so `$2` bound to the next statement's list. | A list after an escape is left to a later layer. |
| 4 | An unclosed JSON object kept its key `user` for later objects. | The key ends with its object, unless a comma, a closing bracket or another object follows. |
| 1 (the miss) | A pair between two unrelated lists was read as a column name. | The list must still be open at the key. |

Not built: requiring alignment of every row, which would end a table at a cell that overflows its width, and ending an HTML table at a second header row, which pandas prints for a named index.

12,000,000 seeds then passed. `go test ./internal/records/subject -run OnlyItsSubject -nearmiss.seeds N` runs a million in about 30 s. `TestValueBelongsToItsOwnEntry` has each class. `FuzzText` ran 1,293,379 times without a failure.

Time against the parent of 3a2522e, as the median ratio of 60 alternating pairs, on a machine where single runs varied by a factor of 2:

| Input | With the fixes | And a first-byte check in `skipOperator` and `hasEscape` |
|---|---|---|
| The test formats | 1.04 | 0.95 |
| `real_lines.jsonl` | 1.05 | 0.92 |
| `BenchmarkRecord/lean/parse_match` | 1.01 | 1.04 |
| `BenchmarkRecord/rich/parse_match` | 1.02 | 1.01 |

With both versions sharing one CPU, which cancels most of that noise, 20 pairs gave 1.00 (0.96 to 1.04) for lean and 1.01 (0.96 to 1.09) for rich.

## Entries without a separator

The generator always puts `INFO next entry` between entries. Reading the code gave three cases outside it. 12 examples in `TestValueBelongsToItsOwnEntry` reproduced them, plain and in each encoding: 8 wrong removals and 4 misses. All now pass.

| Case | Fix | Still matches, as ambiguous |
|---|---|---|
| A statement with `$2` and no parameters took those of the next | A list binds only to the last statement if a later line starts one, outside quotes and parentheses, and `$1` occurs on both sides. | Statements on one line or with named placeholders. Those after `;`, a comment or a keyword such as `with`, `union` or `for`. A number that the last statement does not use. If a labeled list without a statement follows, the entries are interleaved and both lists bind. |
| Two adjacent tables were read as one | A line of names without digits, after a row with a number, is a new header if two of these hold: it repeats a column name, the cell under the key ends in `id`, another cell is under a number. | A header with less evidence: `bytes,count` has the form of the row `ada,free`. |
| With truncated Hibernate parameters, an unindented `where` started a statement, which both missed the ID and matched another value | Clause keywords continue a statement, as does a line after `?,`, `(` or such a keyword. A log prefix, a verb or a second `where` starts one. | |

Not built, because each causes a miss:

- Starting a statement at every repeated `$1`. Unions, upserts and batches repeat it.
- Ending a table at any line without digits. One row with a textual ID would hide all later rows.

The first version of `splitHTMLRow` overwrote the text of the shared layer and panicked. The package's tests, a million seeds and 30 s of `FuzzText` passed with it. A check of the time on repeated fragments found it, and it has an example now.

With the fixes, 1,000,000 seeds and 30 s of `FuzzText` pass, and 3,000,000 random sequences of SQL and table fragments cause no panic. For 9 repeated fragments, a byte took 1.0 to 1.5 times as long at 512 KiB as at 32 KiB.

Time against 289c597, in 9 pairs with both versions sharing one CPU:

| Input | Median ratio | Range |
|---|---|---|
| The test formats | 1.00 | 0.97 to 1.01 |
| `BenchmarkRecord/lean/parse_match` | 0.99 | 0.96 to 1.01 |
| `BenchmarkRecord/rich/parse_match` | 1.00 | 0.84 to 1.03 |

## The last known cases

| Fault | Fix |
|---|---|
| With truncated Hibernate parameters, any unindented line without a known keyword, such as `set a=?`, started a statement. That bound a value to the wrong column. | A list of continuations is never complete, so the default is reversed: a line starts a statement only with a log prefix, or if a verb, a log level or a `where` lies ahead. Upserts and common table expressions continue. |
| A header that ends in `user_id` matched the first cell under it. | That cell now matches only for erasures from before the upgrade, whose copies must agree. `FuzzText` compares the reference with that matcher. |
| The last cell of a CSV at the end of a JSON string was missed. The example for the previous row found it. | A cell ends at a quote. |
| Perl's class after its object | From the class, try each earlier `bless(` forward until its object ends there. No backward scan through quotes is needed. |
| Pickle | A stack machine for protocols 4 and 5, which starts only at a key that the opcode `MEMOIZE` follows. |

Reading only the integer after the key would miss every dictionary but the first, because a pickle holds each string once. The decoded layers cannot supply a printed pickle either: they also decode a `%41` or a backslash in the bytes of an ID. My first version read it in the escaped text, where `\x07user_id` is no word, and missed nearly all printed examples. The key is now found in the decoded layer, and the literal decoded again from the original.

Protocols below 4, the default before Python 3.8, cannot start at a key: their opcodes are letters, as in `Vuser_id` and `userq`, 0 and 1 have no header, and Python 2 omits the memo opcode after some strings. A key after a length or a string opcode, in a text with a first memo opcode, starts the machine at each possible first opcode instead. The keys are then matched against the decoded names. 98 outputs of CPython 2.7 and 3.11 pass.

500,000 near-miss seeds and 15 s each of `FuzzText` and `FuzzPickle` passed. Time against cb302b5, in 9 pairs with both versions sharing one CPU:

| Input | Median ratio | Range |
|---|---|---|
| The test formats | 1.01 | 0.99 to 1.04 |
| `BenchmarkRecord/lean/parse_match` | 1.00 | 0.99 to 1.02 |
| `BenchmarkRecord/rich/parse_match` | 0.99 | 0.94 to 1.00 |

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
- A CSV header that ends in `user_id` matches the first cell of the next line. e9dc277 did so too, and a match cannot be taken back, so it stays.
- 16,161 texts of repeated fragments took up to 4 µs a byte at 32 KiB. At 128 KiB the slowest took about the same for each byte, on a machine whose noise was a factor of 2.5. That is 17 layers times the lookahead, so both now count against the probe limit of a batch.
- `FuzzText` ran 1,933,435 times and `FuzzTokenRuns` 325,111 times without a failure.

## A second sample

73 further outputs of real libraries (Knex, Kysely, Drizzle, Sequelize, bson, sqlite3 and others) missed a numeric ID in 15. Of about 140 lines that a model wrote from memory of other software, 35 missed it. So each new sample still finds a fifth that the readers lack. With a distinctive ID only pickle and `user-ID` missed.

- One line removed the wrong record. Hibernate logs each parameter on a line of its own, ending in brackets, so the first was bound to the last placeholder. They are now bound by their numbers.
- Added: bindings before their statement, `@p0`, quoted table aliases, tables aligned by spaces, HTML cells, `/users?id=7`, MySQL's duplicate entry and triples with `=`.
- Added later: the quoting of `shlex`, HTML tables with a header row, and pydantic's three forms of an error. The new formats changed the draws of the near-miss property, which then found another wrong removal: Hibernate's numbers counted the placeholders of an earlier statement without parameters. A list also bound across lines whose ends were still escaped. With both fixed, 74 of a million seeds fail, against none of the 10,000 that the test runs. One is a miss. The others remove a text in which an unrelated number equals the erased ID, such as a table that runs into the next entry.
- Left: pickle, whose integers are binary, and Perl's class after its object, which needs a backward scan through quotes.
- `user_48213007` stays unmatched on purpose. `usr_48213007` is a whole distinctive ID, and rider 48213007 may be someone else.

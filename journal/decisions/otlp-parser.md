# Parsing OTLP

## Problem

Parsing, matching and encoding have a budget of about 500 ns for a 150-byte record; pdata alone takes more than that to decode one. The parser must also drop every byte that the matcher would not inspect, and reject one bad record without losing its neighbors, which pdata cannot do.

## Design

One set of tables (`internal/wire`) lists the OTLP fields. The parser, the matcher, and the JSON reader and writers all walk it, so a field cannot be stored without being matched. The tests generate requests from the official descriptors instead, so a field that the tables lack fails a test.

A record is checked and split into a row in one pass. Only if that pass meets an unknown, duplicate or overlong field is the record re-encoded and split again. Names and bodies alias the request. Attributes are copied, because their tag differs by signal and the request must stay unchanged.

## Measurements

`go test ./internal/otlp -bench Record -benchtime 110x -count 5`, three rounds with the builds alternating, on a shared 32-vCPU AMD EPYC guest whose load average was about 30. Nanoseconds a record: minimum / median / maximum of 15. The noise is large, so only large differences count. "Parse" includes one copy of the body.

| Build | Lean parse | Rich parse |
|---|---|---|
| Every field through the tables | 345 / 464 / 719 | 528 / 843 / 1,030 |
| Plus direct cases for the usual encodings, two-byte lengths in `ReadField`, and one walk fewer over a scope's records | 157 / 312 / 598 | 469 / 665 / 806 |
| Final | 225 / 302 / 533 | 407 / 652 / 825 |
| Final, pdata's field order (5 runs) | 260 / 293 / 394 | 765 / 815 / 988 |
| pdata `UnmarshalProto` (5 runs) | 854 / 1,288 / 2,017 | 3,286 / 4,297 / 4,577 |

| Parse, match and encode | Lean | Rich |
|---|---|---|
| First version | 785 / 1,234 / 1,656 | 2,217 / 2,916 / 4,254 |
| Final | 481 / 874 / 1,068 | 1,388 / 1,974 / 2,605 |

The lean minimum meets the budget and the median does not. These need repeating on an idle machine.

The first benchmark read 110 different bodies straight from memory, and the walk over record lengths, a chain of dependent loads, took 11% of the time. A real body has just been decompressed and hashed, so the benchmark now copies it first. All the rows above use that form.

## JSON

The plan was pdata, with a repair pass for malformed IDs. But pdata fails the whole request on one bad ID and builds a struct for each `{}` of the input, so the converter walks the same tables and writes protobuf directly, after `json.Valid` has checked the syntax. It turns a bad ID into a one-byte ID, which the protobuf parser rejects by its usual rule.

I expected it to be faster too. It is not: medians are 4,133 against 2,896 ns for pdata's decode and re-encode (lean), and 10,973 against 10,553 ns (rich). It allocates once a request instead of 16,000 to 44,000 times. JSON is not the main path, so it stays.

## Where pdata departs from protobuf

The differential tests found four cases. The parser follows the protobuf specification in the first three, and the comparison skips such input.

| Input | pdata 1.71 | This parser |
|---|---|---|
| A second packed `bucket_counts` or `explicit_bounds` | Replaces the earlier numbers | Concatenates |
| An unknown group with fields | Leaves the group after its first field, and then usually fails | Skips the group |
| A `sint32` with bit 32 set | Keeps that bit | Truncates |
| 64 nested arrays | Fails the request | Accepts |

For a oneof message that occurs twice, where pdata keeps the last and protobuf-go merges, the parser follows pdata.

## Mistakes

- When a record failed the fast pass after its attributes had grown the buffer, the grown buffer was thrown away, so each such record could copy the whole buffer again. Found by reading; the parser now keeps the capacity.
- A resource with only unknown fields became an empty message, which a second round trip dropped. The idempotence check found it.
- A shared resource does not multiply memory, but a metric's scope is stored with each metric and a resource's subjects with each row. Both needed limits of their own (`MaxMetricScopeBytes`, `MaxProbeCount`).

## Fuzzing

10 minutes each on 2 workers, no failure.

| Target | Checks | Executions |
|---|---|---|
| `FuzzParse` | Same records as pdata, stable second round trip, batch codec, valid JSON output | 2,917,812 |
| `FuzzConvertJSON` | What it converts passes the checks above. Agreement with pdata's JSON reader is tested on generated requests only | 2,441,042 |

A first run spent most of its time minimizing inputs (9,200 executions in 30 s). Use `-fuzzminimizetime 5x`.

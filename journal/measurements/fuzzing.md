# Fuzzing

Each parser that we wrote has run for 10 minutes. No run found a fault in the product.

## The first runs

| Parser | Package and target | Workers | Executions |
|---|---|--:|--:|
| OTLP protobuf, against pdata | `otlp` `FuzzParse` | 2 | 2,917,812 |
| OTLP JSON | `otlp` `FuzzConvertJSON` | 2 | 2,441,042 |
| Text matcher, against a naive one | `subject` `FuzzText` | 2 | 3,679,050 |
| Row batches | `record` `FuzzDecodeBatch` | 2 | 21,307,076 |
| Log files | `wal` `FuzzOpen` | 1 | 2,136,718 |
| Log entries | `partition` `FuzzDecodeEntry` | 1 | 1,351,631 |
| Segment files | `segment` `FuzzFile` | 1 | 986,633 |
| Segment transfer streams | `segment` `FuzzTransfer` | 1 | 2,696,319 |
| Node-to-node frames | `transport` `FuzzFrames` | 1 | 417,424 |
| Raft envelopes | `multiraft` `FuzzDecodeEnvelope` | 1 | 2,108,264 |

The first four are described in [otlp-parser.md](../decisions/otlp-parser.md), [subject-matcher.md](../decisions/subject-matcher.md) and [batch-encoding.md](../decisions/batch-encoding.md). The other six ran side by side at commit faacd66, at low priority on an oversubscribed machine:

```sh
go test ./internal/wal -run xxx -fuzz '^FuzzOpen$' -fuzztime 10m -fuzzminimizetime 5x -parallel 1
```

`FuzzTransfer` added only 4 inputs to its corpus, where `FuzzFile` added 136. Its run says little about the code behind the first checks of a stream.

## After the decoders changed

These targets are new, or cover code that has changed since. Each ran for 10 minutes with `-parallel 2`, at low priority on a shared machine. The table has the last recorded run of each; later changes are not covered.

| Package and target | Commit | Executions |
|---|---|--:|
| `api/loki` `FuzzParseQuery` | 065a392 | 3,285,570 |
| `export` `FuzzDecodeFiles` | 2cadb7b | 2,102,710 |
| `idempotency` `FuzzReadStream` | 076435a | 3,490,404 |
| `ingest` `FuzzReadBody` | 2cadb7b | 2,295,143 |
| `membership` `FuzzDecodeGenerationSlot` | 2cadb7b | 3,354,714 |
| `multiraft` `FuzzDecodeEnvelope` | 065a392 | 4,674,198 |
| `otlp` `FuzzParse` | 2cadb7b | 3,349,070 |
| `partition` `FuzzDecodeEntry` | 065a392 | 2,062,978 |
| `partition` `FuzzForwardedRequest` | 076435a | 3,044,059 |
| `query` `FuzzDecodeResponse` | 2cadb7b | 1,667,655 |
| `record` `FuzzDecodeBatch` | 076435a | 25,734,584 |
| `segment` `FuzzCountBlock` | 2cadb7b | 773,253 |
| `segment` `FuzzFile` | 076435a | 3,116,209 |
| `segment` `FuzzIntegersRoundTrip` | 2cadb7b | 7,221,691 |
| `segment` `FuzzTransfer` | 076435a | 5,793,904 |
| `store` `FuzzDirectoryFiles` | 2cadb7b | 6,925,274 |
| `subject` `FuzzPrefilter` | 2cadb7b | 5,508,315 |
| `subject` `FuzzText` | 076435a | 4,768,394 |
| `tombstone` `FuzzDelta` | 2cadb7b | 8,218,049 |
| `tombstone` `FuzzOpen` | 2cadb7b | 2,992,155 |
| `transport` `FuzzFrames` | 2cadb7b | 1,743,310 |
| `wal` `FuzzOpen` | 065a392 | 4,917,924 |
| `wire` `FuzzReadField` | 076435a | 38,437,633 |

An earlier run of `FuzzText` ended after 91 s with a dead worker. We suspected the new assembly prefilter, which reads past the end of its text. But the saved input passed alone in 3.3 s, 98% of it in the reference matcher of the test, and Go kills a worker after 10 s on one input. The reference used `^a|^b`, which scanned the whole text at each offset. With `^(?:a|b)` the input takes 0.15 s. It is now a seed, and the run in the table has that fix.

`FuzzForwardedRequest` added only 26 inputs to its corpus in its first run, and `FuzzTransfer` 14, so they say little about the code behind the first checks.

# Fuzzing

Each parser that we wrote has run for 10 minutes. None of the runs found a failure.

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

The first four are described in [otlp-parser.md](otlp-parser.md), [subject-matcher.md](subject-matcher.md) and [batch-encoding.md](batch-encoding.md). The other six ran side by side at commit faacd66, at low priority on an oversubscribed machine:

```sh
go test ./internal/wal -run xxx -fuzz '^FuzzOpen$' -fuzztime 10m -fuzzminimizetime 5x -parallel 1
```

`FuzzTransfer` added only 4 inputs to its corpus, where `FuzzFile` added 136. Its run says little about the code behind the first checks of a stream.

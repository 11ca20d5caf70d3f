# Ingest admission and the gRPC server

## Problem

Overload must give a quick 503 and never an out-of-memory kill under 1 GiB, yet one valid request may decompress to 64 MiB, from 64 KB on the wire. A limit on the number of requests cannot do both: phones need thousands in flight, and a handful of large batches exceed the memory.

A [queue and a window](overload.md) now precede the budget, which still bounds the memory.

## Budget

One byte budget, reserved before each allocation and never waited for. A queue would hold the partial buffers of requests that cannot finish, and could deadlock.

- A declared length reserves at most 512 KiB; the rest is reserved as it arrives. Otherwise four idle connections could claim everything.
- The records are counted by a shallow walk before parsing, because a 2-byte record becomes a row of more than 200 bytes.
- One request is charged at most three quarters of the budget. Without that cap, a valid request that costs more than the budget would get 503 for ever.
- A refused body is read and discarded for up to 2 s, so that a sender which is still writing sees the 503 or 413 and not a reset.

## gRPC

grpc-go reads and decompresses a whole message before a handler can learn its size, so its memory is bounded only by streams times 64 MiB. Its compressors are also a process-wide registry. The alternative is to speak unary gRPC on the HTTP/2 server of net/http, in under 200 lines, with the same body reader, budget and decompressors as OTLP/HTTP.

One request at a time over loopback to a mock leader, `-cpu 1`, three alternating runs on a shared AMD EPYC guest with a load average of about 30. The gRPC rows include the grpc-go client; the HTTP rows a minimal one. In µs a request:

| Server | 10 records | 500 records |
|---|---|---|
| gRPC on grpc-go with a raw codec (a prototype in place of the server of `BenchmarkGRPC`) | 89 to 107 | 168 to 200 |
| gRPC on net/http | 182 to 189 | 289 to 352 |
| OTLP/HTTP | 44 to 47 | 85 to 111 |
| OTLP/HTTP with gzip | 53 to 61 | 227 to 308 |

**Wrong guess:** that net/http would cost about 30 µs more. It costs 90 to 130 µs more, which is a tenth of the 1,250 µs that the roofline allows a 500-record batch.

net/http stayed [until a server of our own](../measurements/stock-traffic.md#the-grpc-server), because the memory bound is a promise and the speed is a target. grpc-go could give the same bound only through unexported types of its transport. Senders of very small batches should use OTLP/HTTP.

## The budget alone does not bound the process

A temporary benchmark had 200 senders in the same process flood a node for 8 s with compressed bodies of up to 64 MiB (gzip, zstd, lz4, JSON) and plain ones of 1.2 MB, against a mock leader that parses and encodes each batch. With the 256 MiB budget, on four cores, three alternating runs:

| Go memory limit | Peak resident size |
|---|---|
| none | 913 to 1,004 MiB |
| `GOMEMLIMIT=500MiB` | 516 to 537 MiB |

The budget bounds live memory, but the collector lets garbage and pooled buffers multiply it. A node therefore also needs a Go memory limit well below its cap. Under this flood the bodies of 36 MB and more were almost always refused while the 1.2 MB ones continued: without a queue, a large request starves until the overload ends.

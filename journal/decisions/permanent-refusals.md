# Permanent refusals and false successes in ingest

A stock sender discards a batch on 400, 413 and 415, and on 200. Each of these responses, given wrongly, loses data.

## zstd

The Collector with our own gateway configuration got `400 output bigger than max block size (131072)` for compressible logs. We decode with `DecodeAll` into a reserved buffer, and retried with a larger one on `ErrDecoderSizeExceeded`. The assumption that a full buffer always gives that error was wrong: in `seqdec_asm.go` the assembly decoder reports a lack of space with the text above. The old test had only bodies of a ratio near 6 and bodies of zeros, which are RLE blocks and never reach that code.

| Option | Verdict |
|---|---|
| Match the error text | Breaks with the next release of the library. |
| The streaming decoder | It allocates the window that the frame declares, up to 2 GiB, and a pooled one keeps request bytes. Not built. |
| A bound from the block headers | 128 KiB for each compressed block, so a sender that flushes 512 times is charged the whole limit. Not built. |
| Trust an error only if a whole block still fitted | Chosen. It rests on the format's block size and costs nothing on success. |

Before the change, 20 bodies at four ratios failed as follows: streamed 9, two frames 8, flushed 15, a window of 2 GiB 20. The same test found that only the first of two concatenated zlib streams was read, without an error. gzip, snappy and LZ4 had no failure.

## JSON

One value of the wrong type was a 400 for the batch, and records under an unknown name were a 200. Both must now reach `partial_success`.

- Counting rejections in the receiving node would keep them out of the leader's idempotency record and drop metric.
- Chosen: the converter writes a field with the reserved number 19999 into the defective message, and the parser rejects what is under it. A bad resource then costs its records by the same code as in protobuf. The differential fuzzer found within 5 s that pdata ignores that field, so its oracle excludes it.

A first idea was to turn every integer beyond 64 bits into a double. That rounds an unsigned 64-bit user ID, which no erasure would then match. So it becomes a double only if its digits survive.

## Whose response is it?

The Go buffer deleted a batch on nginx's 413. A well-formed `google.rpc.Status` proves nothing, since a Collector or a gRPC proxy in between sends one too. So a node marks its refusals with `Tombline-Rejected`. The mirror case was a 200 or 204 of a default backend, which counted as delivered; `Deliver` now needs `Tombline-Position`. `Send` does not, because the benchmarks send to other OTLP servers with it. If a proxy strips the headers, the buffer stops with an error and keeps everything.

# The encoding of a log entry

## Problem

Each batch is written to three disks and sent twice over TLS. On a one-core machine a byte costs about 3 ns at each fsync and 3 to 9 ns at each end of a connection, so a stored byte costs 20 to 45 ns in all. The encoding must be small, and must hold nothing but the rows that passed the tombstone check, which rules out storing the request body.

## Options

110 batches of 500 records from `internal/workload`, on a shared 32-vCPU AMD EPYC guest under other load. Times are the best of 15 alternating passes, with the input not in the CPU cache.

| Encoding | Lean B/record | ns | Rich B/record | ns |
|---|---|---|---|---|
| The request as it came | 148.3 | | 498.2 | |
| MinLZ fastest over the request | 55.4 | 199 | 109.1 | 492 |
| zstd fastest over the request | 48.9 | 666 | 90.8 | 1,736 |
| **Two sections, MinLZ fastest** | **44.8** | 220 | **98.9** | 701 |
| Two sections, MinLZ super fast | 46.4 | see below | 103.7 | see below |

Decoding the chosen form takes 131 ns (lean) and 312 ns (rich).

The chosen form keeps IDs and times out of the compressor, writes times as differences, replaces an ID that was seen earlier in the batch by one byte, and writes each resource and scope once. These four were measured only together. It is 10 bytes a record smaller than MinLZ over the request in both profiles, for 21 ns (lean) and 209 ns (rich). That is a clear gain for lean records and about even for rich ones.

zstd over the request is 8 bytes smaller for rich records and costs 1,000 ns more, which 8 bytes do not repay.

MinLZ's super-fast level adds 1.6 and 4.8 bytes. Its time could not be told from noise: medians of 15 runs of parse, match and encode were 851 against 874 ns (lean) and 2,162 against 1,974 ns (rich).

## Details that mattered

- A log record whose observed time equals its time is common, and two numbers (time, duration) cannot tell it from one without an observed time. Keeping the second time in `Rest` would add 8 incompressible bytes to each such record, so `Rest` holds the field with the constant value 0 instead.
- A metric name is shared by its data points. Written per row, one large name above many small points would multiply the content, so a name equal to the previous one costs one flag bit.

## Fuzzing

`FuzzDecodeBatch`, with the checksum recomputed so that mutations reach the decoder: 21,307,076 executions in 10 minutes on 2 workers, no failure.

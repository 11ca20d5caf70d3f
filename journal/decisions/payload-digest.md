# The payload digest

## Problem

Every byte that arrives is digested, before filtering, to recognize retries. The digest is stored for 30 days, also for erased records, so it must be keyed: otherwise whoever reads a disk could confirm a guessed payload. A collision makes a new batch a "replay" and loses it, so senders must not be able to construct one. The whole ingest path has about 2,500 ns for a 150-byte record.

## Options

`go test ./internal/ingest -run - -bench Digest -cpu 1 -count 3` on a shared AMD EPYC guest with a load average above 30:

| Construction | 1,500 bytes | 75,000 bytes | For a 150-byte record of a large batch |
|---|---|---|---|
| HMAC-SHA-256, with SHA instructions | 1,191 to 1,215 ns | 1.49 to 1.57 GB/s | about 97 ns |
| AES-GMAC with a fixed nonce, then one AES block | 552 to 595 ns | 5.8 to 7.1 GB/s | about 22 ns |

Not measured: seeded XXH3 is not collision-resistant against chosen input, and BLAKE3 would add a dependency for the 3.9 GB/s that the roofline inputs give it.

## Choice

GMAC, finished by a block cipher under a second key. It saves about 75 ns a record, 3% of the budget, with the standard library alone.

A repeated GCM nonce is normally fatal, because two tags reveal the hash key. Here no tag is visible: this is the hash-then-PRF construction, in which GHASH needs only to be a universal hash. The price is that one careless export of the inner tag would break it, so the tag lives in one function, and a golden test pins the output.

The fixed cost is higher than the throughput suggests: a 1,500-byte body runs at 2.6 GB/s, so phones gain only a factor of two.

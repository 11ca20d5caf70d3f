# Finding a value without its key

## Problem

`GET /users/r-1000050` and `sent to <ada@example.com>` survived a completed erasure. A distinctive value has to match anywhere, and stored rows must still be found by an index: a rewrite of 25 TB is projected at 5.5 days. Tombstones hold a digest for one key, so those of e9dc277 reveal neither a form nor a key-independent digest.

## Designs

**Every token** (6cf6ea7, chosen). Each distinctive token is digested under `user.id`, so a rider's ID has one digest with and without its key, and old rider tombstones work as they are. Other keys file a second tombstone.

**By form** (2e5e5c3, reverted). A form is a length and the offsets of the punctuation. Only forms that an erasure has had are indexed, and a new one is a rule change. I did not build the learning of forms from keyed values, lookups of an unknown form, or old tombstones for it. All three would add to its cost.

| Against 8024783 | Every token | By form |
|---|--:|--:|
| Lean CPU, quiet host | +6.4, 5.2, 9.0, 10.1, 6.9, 7.9% | not run |
| Lean CPU, contended host, overloaded | +17.5, 10.0, 24.8, 6.4% | +0.5, 1.8, 5.3, 5.3% |
| Lean bytes | +2.1% | none measurable |
| Rich CPU with UUID riders, contended host | +13.4, 14.3, 12.5, 11.6% | +12.2, 8.3, 11.4, 9.7% |
| Rich bytes | +6.3% | +3.6% |
| Erasing an ID, and one with a digit missing, 3 million records, one run | 0.4 and 0.4 s | 0.4 and 2.1 s |

Each cluster had three nodes on four cores of a 32-vCPU EPYC guest, and the generator of 8024783. The measured builds were 6cf6ea7 plus only the matcher's later changes, without the other work that landed between them.

By form is cheaper, but one mistyped value rewrites all data while later erasures wait. With UUID riders it indexes every request UUID anyway. **The chosen design missed the 5% of CPU on the lean workload** until the [second round](#second-round), and meets the other three limits.

My first runs alternated the builds. The host's load changed more than the code did (4,293 to 9,316 ns a record for the same build), so the table has builds that ran at the same time, with rotating cores.

## What the chosen design needed

| Problem | Choice | Rejected |
|---|---|---|
| Rows must not be sorted by a token | A separate column of mentions, deduplicated in each page | A marker in the subject list, which breaks its repeats and differences |
| Every resource has tokens, such as `host.id` | One index entry for each dictionary block. A hit reads the page summaries from the entry's witness on. | Listing them in each row, estimated at 5 B of 34 |
| Old tombstones of other keys | The upgrade lists the erased keys. Tokens are also digested under those, and the digest is kept only if it has a tombstone, so it is never indexed. | All 8 keys for every token |
| An exemption removes matches, so a slow replica would keep what a fast one erased | It applies to later erasures only | Refusing it while any erasure is open, which is always |
| A new cluster should not start with a rule change | The registry records the matcher version at formation | Keeping the old matcher for rule version 0 |

## Speed

| Change | Effect |
|---|---|
| First version, one byte at a time | Parse and match: lean 572 to 632 ns against 331 to 393, rich 1,818 to 2,176 against 574 to 711 |
| Classify 64 bytes with AVX2 | Rich 1,237 to 1,703 ns; lean within the noise |
| Escapes out of the key prefilter, where length bytes and `espo` were false candidates | Rich 1,126 to 1,546 ns |
| Skip numeric attributes with a known key | Nothing at first (1,440 to 1,467 samples in the matcher): the two commonest keys shared a cache slot. With a better hash 1,146, against 518 for the old matcher. |
| Probe the tokens of a resource once for a run of rows | 186 to 152 samples in the tombstone check |

The samples are from `perf` on a loaded machine, of about 25,000 in all. The largest remainders are the scans of each resource and span name at ingest, and of each dictionary entry again in every build and merge. Carrying the tokens of a resource from ingest to the build would remove the latter; it is not built.

### Second round

These changes (dad3ae9) were only timed together:

- One AVX2 pass tells whether a short text has a key candidate, an escape or enough digits for a token. Before, a prefilter and a classifier each read it, with its framing.
- The cache of inert attribute keys lives as long as the matcher, not for one batch.
- Eight scopes are cached, by length, because the rows of a batch alternate among few.
- A chunk of rows is done if the tombstone filter has none of its digests.
- A build tests each resource for erased tokens once, not for each row.

| Against 8024783, on an idle machine, six runs of 15 s | CPU | Median | Bytes |
|---|--:|--:|--:|
| Lean, 400,000 records/s | +5.2, 4.8, 6.7, 8.6, 4.4, 0.4% | +5.0% | +2.1% |
| Rich with UUID riders, 150,000 records/s | +5.4, 7.9, 9.5, 5.4, 11.1, 8.2% | +8.0% | +5.9% |

The lean median is at the limit, not safely below it: three runs are above. The measured build lacks the later fixes to the readers of keyed text.

## Left

- The upgrade rewrites every segment, and erasures filed meanwhile wait for it.
- A download records the fingerprint of each distinct token in the ledger, request UUIDs included. Downloading 500,000 rich spans, 47 MB of Parquet, took 0.6 s and grew the ledger backup from 12 KB to 2.06 MB. Leaving the tokens out would let a receipt omit a file that holds the rider without a key.

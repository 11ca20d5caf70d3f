# The matcher and the parser on instrumented traffic

## Problem

On traffic that the code was not tuned to, a profile showed 549 ns of matching for a lean record and 5,000 for a rich one, against a roofline of 60. On the standard workload it takes 310 and 1,000 ns, or 4% and 5% of a cluster's CPU time. So the workload hid the cost: it has little SQL, no URLs or JSON, small resources, and writes the key of an attribute first.

`BenchmarkRecord` now also has *instrumented* spans and logs, in the style of an agent behind a Collector. We wrote that generator ourselves and then tuned to it, so it is no independent data either. Half of its log lines name a rider in a text that never repeats.

## Method

Consecutive runs on this machine differ by up to 2×, also as a minimum of 12. The variants therefore ran at the same time on one core, and each reported its CPU time. Three cores give three runs. Compare only within a row.

## Each change by itself

Nanoseconds a record for parsing and matching together, of which parsing is 200 to 600.

| Change | Traffic | Before | After |
|---|---|---|---|
| Shortcuts for attributes with the value first, or above 127 bytes (a6883aa8) | Instrumented spans | 3,639; 3,688; 3,661 | 3,348; 3,391; 3,347 |
| | Instrumented logs | 2,485; 2,439; 2,506 | 2,414; 2,382; 2,390 |
| A cache of the findings of repeated fields (93b64a09) | Instrumented spans | 3,348; 3,391; 3,347 | 1,696; 1,721; 1,706 |
| | Instrumented logs | 2,414; 2,382; 2,390 | 2,253; 2,211; 2,224 |
| | Lean | 331; 348; 392 | 334; 382; 399 |
| No search of an object for a word that the text lacks; only the escapes that occur (bf32f5b5) | Instrumented logs | 3,986; 4,207; 3,993 | 3,119; 3,270; 3,252 |
| | Instrumented spans | 2,838; 3,084; 2,741 | 2,661; 2,950; 2,585 |
| Parsing alone: a span's first fields as one sequence | Lean | 329; 334; 345 | 253; 259; 244 |
| | Instrumented spans, whose order is reversed | 541; 563; 600 | 558; 568; 628 |
| Parsing alone: flags and long integers without tables; `Rest` without a second pass | Instrumented spans | 558; 568; 628 | 457; 464; 485 |
| | Mostly logs | 306; 302; 306 | 287; 285; 291 |
| Counting alone, without two allocations a resource | Lean | 54; 56; 55 | 40; 40; 39 |

| All together | Before | After | Ratio |
|---|---|---|--:|
| Instrumented spans | 4,510; 4,282; 4,677 | 1,797; 1,776; 1,937 | 0.41 |
| Instrumented logs | 3,043; 3,337; 3,291 | 1,966; 2,217; 2,259 | 0.66 |
| Lean | 499; 438; 470 | 421; 332; 411 | 0.84 |
| Mostly logs | 554; 535; 540 | 504; 479; 495 | 0.91 |
| Rich | 1,073; 1,102; 1,012 | 984; 990; 929 | 0.91 |
| Phones | 663; 642; 668 | 563; 547; 517 | 0.85 |

On the standard workload the gain is the parser's, about 1% of a cluster's CPU time. Three nodes on a quiet machine cannot show it: 85.4k, 81.4k and 96.3k lean records a CPU-second before, and 82.7k, 84.7k and 95.0k after. No cluster ran the instrumented traffic.

## The cache

Its key is a 128-bit hash under a random seed, and its value the keyed digests and the probe count, so it holds no text. A field is stored at its second occurrence, which keeps unique lines from evicting SQL. A result that depended on another field of the record or on a tombstone is not stored.

**Wrong guess:** that it would spare lean records their resources, which are half of their matching. Two cold memory accesses cost as much as scanning a small resource, so those below 256 bytes bypass it.

## Three old faults

Listing what a result depends on showed that the cache of inert keys could remember a key that only its record's `http.route` had made inert.

The old and the new matcher then ran side by side on 1.2 million generated rows, under eight sets of rules. One row differed, in 1 of about 10 runs of the same seed. The old matcher read a whole ID under a subject key as text only if the prefilter had a candidate, and that reports one near the end of a memory page. So an erasure of 0.1.0 under another key matched such an ID only at those addresses, and `ion@example.com.md` matched `ion@example.com` only there. Both are fixed. With that fix in both, 652,472 rows had equal subjects and levels. One batch of 30,000 was refused only by the old matcher, at a limit of 275 probes; we did not trace it, and the skipped searches are the likely cause.

## Not kept

| Change | Result |
|---|---|
| Digests written in place, to avoid store-forwarding stalls | 0 to 3% of the step |
| Owners written in place | 4 to 11% of the step for phones, none for lean records; under 0.3% of a cluster |
| One vector pass over all attributes of a row | Not built. Our estimate is 120 ns of a rich record, or 0.6% of a cluster, for one more routine in assembly. |
| A cache of texts that differ only in their digits | Not built. Levels depend on digits: a leading zero, a status code, `%22`. |

## What bounds the rest

A short attribute costs about 25 ns for its key and one vector pass, and each digest 30 ns of SipHash, which is a stored format. A unique text with a key takes 2 to 3 µs, in which no line has more than 3% of the profile.

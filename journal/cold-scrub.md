# The scrub of a cold block

## Problem

[The day-30 benchmark](day-30-benchmark.md#where-an-erasure-goes) found 18 to 22 ms of CPU for each block copy that holds the mean rider, where 3 to 5 ms would meet the target.

# `veto-before-value-pattern` counted a record before it had to be queryable

**Found by** repeated runs of the simulation. The scenario failed with "count is 0, expected 1" in 4 of 200 runs, and in 1 of 200 at fc78f03b.

**Cause.** A bug of the test. It counted its linked record right after a rule change, before any erasure. In four failures with the time in the message, the count started 0.36 to 0.54 s after the 200. The promise is 30 s.

**Fix.** The count is repeated while it is 0, and fails if it is still 0 after those 30 s, or is ever above 1. The count after the erasure is unchanged. 300 of 300 runs pass.

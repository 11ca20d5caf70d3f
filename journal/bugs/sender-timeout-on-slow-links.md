# One large batch on a slow link blocked a buffer

**Found by** the independent check of edge cases.

**Symptom.** At 32 KiB/s, four times the rate that a node requires, a batch of 480 KiB was uploaded again and again and never delivered.

**Cause.** Every attempt had 10 s, whatever its size.

**Fix.** After an attempt that took over half of `AttemptTimeout`, the sender allows twice its time for each byte, up to that of 8 KiB/s. A fast attempt lowers the allowance again.

**Rejected.** Always adding the time at 8 KiB/s: a batch of 1 MiB would wait over two minutes for a paused node. Watching the progress of the body: socket buffers take megabytes at once, and gRPC does not show it. The first version reset the allowance after any fast attempt, so small batches would have kept a large one out.

**Test.** `TestAttemptTimeoutGrowsOnASlowLinkAndShrinksAfterIt`.

**Cost.** After a timeout, the next attempts can wait longer for a node that does not answer.

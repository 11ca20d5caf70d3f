# The peer transport

## Problem

On a one-core machine, system calls and bytes cost more than parsing. Raft must not wait behind segments. A paused leader must be left within about 1.5 s, although a healthy one may take seconds over a large batch. All of it must run on a simulated network under a virtual clock.

## Design

Own framing over TLS, on separate connections for calls, bulk data and each message channel. gRPC was not measured for this: it would have needed several client connections to each peer for the same isolation, and its keepalive fails a connection, not a chosen set of calls.

**Failure detection** separates "slow" from "silent". A call timeout cannot: any value either cuts large batches short or misses the failover target. The connection pings only while it expects traffic, and calls that have another node to try fail after 1.25 s without a single byte. Three details came from thinking through the faults:

- Silence is counted in timer ticks, not by a clock, so a process that resumes from a pause does not declare all its peers dead.
- On a slow link a ping waits behind data, so the receiver sends pongs unasked while bytes arrive.
- Followers keep naming the paused leader until they elect another. With a silence timer for each call, the router would follow that hint and wait again. Silence belongs to the connection, so the second call fails at once. In `TestRouterLeavesPausedLeader` a call succeeds within 250 ms of the later of detection and election.

## Write path

`go test ./internal/transport -run - -bench . -cpu 1,4`, both ends in one process over loopback, on a shared AMD EPYC guest with a load average of 20 to 32. The variants ran alternately, three times each. Times are noisy; the counts of writes are not. CPU time in µs a call for both ends, and socket writes a call, on one core:

| Variant | 600 B, 1 caller | 600 B, 64 callers | 20 KB, 1 caller | 20 KB, 64 callers |
|---|---|---|---|---|
| A writer goroutine, TLS directly on the socket | 28 to 41; 2 | 25 to 40; 1.95 | 63 to 66; 3 | 81 to 86; 2.94 |
| plus a pooled 256 KiB buffer beneath TLS | 28 to 30; 2 | 19 to 36; 1.96 | 51 to 69; 2 | 43 to 60; 1.95 |
| plus a yield before each write | 25 to 30; 2 | 6.1 to 6.4; 0.07 | 38 to 71; 2 | 41 to 59; 0.14 |

**Wrong guess:** that a queue drained by a writer goroutine coalesces by itself. On one core the scheduler runs the woken writer next, so every frame had its own write, even with 64 callers. One `runtime.Gosched` fixes that. A yield can put the writer behind a long computation, so the committed version yields only when another call is in progress on the connection; it measured 6.4 to 8.4 µs and 0.08 writes.

The buffer beneath TLS merges records of 16 KiB into one system call. For streams the gain was within the noise: 1.6 to 1.9 against 1.2 to 2.3 ns a byte.

**Tried and dropped:** with four cores and one caller, a call cost 195 to 276 µs of CPU against 28 on one core, apparently because each hand-over between goroutines wakes an idle virtual CPU. Writing on the calling goroutine removes two hand-overs. A prototype with a blocking write, the best case, measured 78 to 154 µs against 74 to 153 in a later alternating run: no gain, so the non-blocking version was not built. A lightly loaded node is cheaper for each request with a lower `GOMAXPROCS`.

## Who repeats a call

The router first repeated any call to a leader that had become unreachable, on the assumption that idempotency records make that harmless. They do not: a batch without an ID, timestamps and span IDs could be stored twice, and killing nodes under load showed a first request answered as a replay, with its erased records counted twice. The transport now tells whether a failed request may have been sent. Ingest moves on to another node only if it was not, and otherwise answers 503, which costs the requests in flight one `Retry-After` of a second.

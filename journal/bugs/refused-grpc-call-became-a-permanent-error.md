# A gRPC call beyond the budget could fail permanently

**Found by** an independent tester (a model), in [the budget for gRPC calls](requests-in-progress-outside-every-budget.md) before its release.

**Symptom.** With 3,000 calls in flight on 20 connections to a node with a Go memory limit of 600 MiB, a sender got `UNKNOWN: EOF` in 3 of 3 runs, once after 66 calls. OTLP exporters drop a batch with that code. The build before the budget had no failure.

**Cause.** The node answered `REFUSED_STREAM`. grpc-go 1.85 repeats such a call at once, on the same connection, where it is refused again. If that reset arrives before the message is written, the call returns `io.EOF` instead of its status.

**Fix.** The node sends a trailers-only `UNAVAILABLE` with the retry delay of stock exporters, still without a handler. `REFUSED_STREAM` remains for a draining connection, whose calls are repeated on another, and for a client that ignores the limit of 256 calls.

**Cost.** A refused call waits 2 s. In three runs none failed, and about 4,400 attempts were refused instead of about 40,000.

**Tests.** `TestStreamBeyondTheBudgetGetsAResponse` and `TestGRPCCallBeyondTheBudgetGetsARetryDelay`.

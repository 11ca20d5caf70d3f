# Equal requests without an ingest ID: the payload alone decides

**Problem.** Five equal requests with one log line, 1 s apart, each got 200 and left one record. A node [cannot tell](equal-log-lines-decidability.md) a retry from a second line, and every timing rule was wrong in one of two histories that look the same.

| Option | Lines of code | Loses acknowledged lines | Duplicates |
|---|--:|---|---|
| Deduplicate every payload with a time | 0 | Every repeated line of a logger with a clock of milliseconds | None |
| Timing rules: 0.7 s, six kinds of arrival, the `User-Agent`, polling of sockets | 576 | 4 of 5 above; 724 of 31,227 in their own model with three nodes | 1,240 in that model |
| **Store a payload that a sender can produce twice at every arrival** | 25 | None of those payloads | One for each retry whose earlier attempt was stored |

**Why.** The promise of exactly once is tied to an ingest ID. A duplicate without one breaks no promise, and a lost line breaks the first.

**Details.**

- The leader applies the rule, because it decodes the rows anyway. Such a batch gets no idempotency record.
- It releases the claim on the payload digest before it proposes. Otherwise equal lines would commit one at a time (`TestConcurrentEqualLogLinesShareCommits`).
- It ignores a record that an earlier release has left for the payload.
- The age of the line no longer matters. A test tool that resends a line with a fixed time of whole milliseconds now stores it each time.

**Removed with the rules:** a hash of up to 64 KiB of each log request, the reading of bodies that were refused before the token check, `poll` on client sockets, the retained bodies of cancelled HTTP/2 streams, and four fields of the message between nodes.

**What stays undecided.** Two equal requests whose lines have several milliseconds, or two equal data points with a time, still count once. A sender would have to repeat a whole batch with the same times.

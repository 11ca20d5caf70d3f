# Large answers were built whole, outside the memory budget

**Found by** the independent checks of queries and of edge cases.

**Symptom.** Three PromQL answers of 223 MiB, 30 LogQL answers of 39 MB, or two searches of records with 45 MiB of NUL took a node past 1 GiB.

**Cause.** The budget charged five times the stored size of a result. Points, parsed labels, histogram bounds and JSON escapes are not proportional to that, and each answer was encoded whole and then copied. While fixing it, reading the code showed that the charge of a search ended before its answer was sent: it was tied to a timeout context that `Search` cancels.

**Fix.**

- Searches and the Prometheus, Loki and classic Jaeger answers are sent in pieces of 1 MiB.
- What an answer holds meanwhile is charged before it is allocated: points, the keys of streams, and escapes. A PromQL result is charged when it leaves its slot. The charge lasts until the request ends.
- Loki computes the labels of a line again when it sends them, instead of holding them for all lines. The field names of one line, which repeat the keys around them, are bounded.
- A frame above 8 MiB is charged before it is decoded.

**Rejected.** A limit on the size of the answer would refuse graphs that work. Holding the PromQL slot while sending lets two slow clients block the API.

**Tests.** `TestExpansionOfRequestsIsBounded` (`UnreadAnswers`, `UnreadLines`, `LineFields`), `TestJSONStreamSendsWhatMarshalReturnsInPieces`.

**Result.** The three cases peak at 280, 171 and 714 MiB.

**Cost.** An answer above 1 MiB has no `Content-Length`. Concurrent large answers get a 503 sooner. A LogQL parser runs twice for a line.

**Still open.** One record, one OTLP trace and one count are each encoded whole, at up to six times their size.

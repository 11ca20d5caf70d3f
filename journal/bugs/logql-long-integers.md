# LogQL missed a line by its own 19-digit number

**Found by** the independent check of queries.

**Symptom.** `| json | order_id = 1234567890123456789` found nothing, and `!=` found that line.

**Cause.** The parser rounded the operand through a double, and the engine compares integers exactly.

**Fix.** An integer keeps its digits. Loki rounds both sides, so it also finds the neighbors of such a number, and we do not.

**Sibling.** A negative duration was a 400 about byte literals, and is now accepted.

**Test.** `TestCompatibleAPIsFindWhatTheyDisplay/LokiNumbers`.

**Cost.** None.

# Two more texts gave a record the wrong trace

**How it showed.** An independent tester (a model) found both on real processes. The placeholder `TraceIdNotAvailableYet` in an attribute joined unrelated logs, which one erasure removed. And a log record that was rejected because its `body` was a bare JSON line did not link the trace in that line, whose address stayed.

**Cause.** 22 letters decode as base64, and words in camel case have too many capitals for a phrase. The rejected line was kept for the matcher, but not as a body.

**Fix.** Such an ID must end as the output of an encoder does, in `A`, `Q`, `g` or `w`. Words that do are equal bytes. The rejected line is read as a body too.

**Test.** `TestWordsWithTheLengthOfBase64AreNoTrace` and `TestRejectedBodyGivesItsTrace`.

**Cost.** None.

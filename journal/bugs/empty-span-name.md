# An empty span name matched no filter

**Found by** the independent check of edge cases.

**Symptom.** `name=""` and the regular expression `^$` missed a span that is displayed with `"name": ""`.

**Cause.** Every empty field counted as absent. That is right for IDs and for the event name of a log record, which are not displayed then.

**Fix.** The name of a span or data point is compared even if it is empty. `not_exists` still finds it.

**Test.** `TestEmptySpanNameIsFoundByItsText`.

**Cost.** None.

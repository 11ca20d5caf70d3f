# The minimum and maximum of large integers were rounded

**Found by** an independent tester (a model).

**Symptom.** For 1799565225135000001 and 1799565225135000099, `min` and `max` were both 1799565225135000000, although the manual calls them exact.

**Cause.** `Statistics` kept only doubles, and the response had their shortest form.

**Fix.** From cluster version 3 on, each bound keeps the remainder of its rounding, which fits 16 bits and orders equal doubles. The response has all digits. The Go client keeps `Min` and `Max`, and has the exact values in `MinInteger` and `MaxInteger`.

**Cost.** 4 bytes for a group with a rounded bound.

**Tests.** `TestBoundsOfLargeIntegersAreExact`, `TestCountReturnsExactBoundsOfLargeIntegers` (`-slow`).

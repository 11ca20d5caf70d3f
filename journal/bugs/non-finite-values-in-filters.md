# NaN and infinite attributes matched no filter

**Found by** the independent check of queries.

**Symptom.** A record displays `"NaN"`, `"Infinity"` and `"-Infinity"`, but `eq` with those texts found nothing, and the groups were `+Inf` and `-Inf`.

**Cause.** A double was compared only as a number, and those texts are no number to the parser. Groups used Go's spelling.

**Fix.** `eq` and `ne` with an operand that is no number compare the text of a double, which is now the displayed one. Orderings stay numeric.

**Test.** `TestNonFiniteValuesAreFoundByTheirDisplayedText`.

**Cost.** Groups and labels of infinite values have another text.

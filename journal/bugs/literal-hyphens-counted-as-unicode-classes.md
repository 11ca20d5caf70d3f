# Literal hyphens counted as Unicode classes

**Found by** an independent tester (a model), in the limit on Unicode classes before its release.

**Symptom.** A case-insensitive list of 300 names such as `店舗-東京` got 400 in PromQL and LogQL. Release 0.4.0 answers it.

**Cause.** The count precedes the parser, and took each hyphen before a character above U+07FF for a range that case folding expands.

**Fix.** It counts only after the first `[`. The last `]` is no safe end, because the parser expands an unclosed class before it fails. So such a list is still refused after a class.

**Test.** `TestHyphensBeforeAnyClassAreNoRanges`.

# The drop counts showed an erased ID in a service name

**Found by** the independent check of edge cases.

**Cause.** A name was checked word by word, and `rider77113355` is one word.

**Fix.** Words also end between letters and digits and before a capital. A start or end of at least 8 bytes inside a word is checked too. All substrings would cost thousands of digests for a name, and one erased letter would hide every name.

**Test.** `TestServiceNameWithAnErasedValueInsideAWordIsHidden`.

**Cost.** More lookups when a name is first seen and when drops are read.

# A swapped key and value stored the identifier in the rules

**Found by** the independent check of edge cases.

**Symptom.** `usr_9f3a71c2=loyalty.card` with `allow_new_key` made the ID a key, for ever.

**Cause.** The check knew only numbers with a short prefix, UUIDs and addresses.

**Fix.** The unknown key of an erasure is refused if it has four digits in a row or three groups of digits in a word, or any digit while the value has the form of a key. `literal` permits both: the first version had no exception, and refused the key `field1070` of a test. `CheckKey` is unchanged, because it decides how stored keys match and which configuration files start.

**Tests.** `TestNewKeyMustNotLookLikeAnIdentifier`, `TestRepeatedErasureMayReorderAndRespellItsSubjects`.

**Cost.** None.

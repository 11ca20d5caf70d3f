# A marker hid an undeclared key, and a value pattern listed a declared one

**Found by** an independent tester (a model).

**Symptom.** Under the prefix marker `rider_`, the dry run omitted `rider_ref`, whose record then stayed. Under a `value_pattern` of eight digits it listed `user.id` as undeclared.

**Cause.** A key counted as declared if the matcher named any subject in an attribute with that key and the value 48213. The marker found one in the key itself, and the pattern rejected that value.

**Fix.** A key is declared if it resolves to a subject key, or if it names a subject together with the found value or that number, which neither the key nor the value names alone.

**Cost.** Up to six matches of one attribute for each occurrence of a value, instead of one.

**Test.** `TestMarkersAndValuePatternsDoNotChangeWhichKeysAreDeclared`.

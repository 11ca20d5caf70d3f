# An erasure that was filed in NFD missed NFC after the upgrade

**Found by** the independent check of the operator's tools.

**Symptom.** The lookup of the very bytes that e9dc277 had erased said no, and the composed form was stored.

**Cause.** That release digested a value as it came. Later ones file NFC, and probe a record's own bytes and its NFC form, but never NFD.

**Fix.** In a cluster with erasures of that release, a value with a decomposable character is also probed in NFD, with and without its key, and counts if an erasure before the upgrade has that digest. Lookups include NFD. A value that was filed in a mix of both forms still matches only its own bytes, and a lookup says that it is not erased.

**Test.** `TestDecomposedErasureOfTheFirstMatcherCoversBothForms`.

**Cost.** One more digest for such values, in those clusters only.

# Related identifiers were missing, or wrongly shared

**Found by** the independent check of filing.

**Symptom.** Devices in a header array, a camel-case key or a map were not listed. A phone that sent `user.id=anonymous` before the login counted as shared. Both left the records from before the login.

**Cause.** The dry run had its own definitions of a key's spelling and of a person.

**Fix.** It walks maps and arrays, asks the matcher which key a path spells (`ResolveAttributeKey`), and keeps a value only if the matcher names it in that record.

**Test.** `TestRelatedIdentifiersAreUnsharedOnlyOnEvidence`.

**Cost.** See related-identifiers-erase-others.md.

# `--include-related` erased a driver who was named only in nested text

**Found by** the independent check of the clients.

**Symptom.** A driver's phone wrote the passenger's `user.id`, and its own driver only as `{"driver":{"id":"d-7"}}`, in XML or in a span status. Its `device.id` was "with nobody else" and was erased: 3 of 3 phones on three processes, and 0 of 3 now.

**Cause.** [The earlier fix](related-identifiers-erase-others.md) listed the layouts in which a text names another party, so every other layout was evidence of nobody. It also read no string field outside attributes, the body and the name.

**Fix.** The default is reversed. A record with a word such as `driver` in any text is no evidence that an identifier is the person's, whatever the layout. A layout is needed only for the stronger result, that such a record casts doubt on evidence from others: the word as a key in any notation, or before a value with a digit. Class paths and stack traces are skipped, because they name database drivers.

**Rejected.** Doubt for every such word: a rider's phone logs "waiting for a driver" before the login, so no phone would be offered.

**Test.** `TestRelatedIdentifiersAreUnsharedOnlyOnEvidence`, `TestOtherPartiesAreFoundInAnyNotation`, `FuzzOtherPartyValuesAreInTheText`.

**Cost.** An identifier whose only records beside the person have such a word is `unknown`.

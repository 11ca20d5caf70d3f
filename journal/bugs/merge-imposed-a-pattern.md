# A merged key imposed its value pattern

**How it showed.** An independent tester (a model) found it on real processes. `customer.id` had a pattern and became an alias of `user.id`, which had none. No rider could be filed, and the erasure of a customer removed the record of another rider.

**Cause.** The patterns of merged keys are alternatives, and a key without one contributed none instead of "any value".

**Fix.** The node that takes the request adds `.+` to such a merge, in both directions, so the rules show it. The matcher cannot decide this: a pattern that is declared after a merge leaves the same rules, and must narrow. The command is unchanged, so this needs no upgrade. The upgrade to matcher 5 adds `.+` to a key whose only patterns are those of its aliases.

**Test.** `TestKeyMergeNarrowsNoKey`.

**Cost.** Such a merge undoes a pattern for good. A stored merge of a key without a pattern into one with a pattern looks like a later declaration, and is not repaired.

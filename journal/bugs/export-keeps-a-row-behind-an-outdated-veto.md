# A running export kept a linked row behind an outdated veto

**Found by** a run of all tests, in the scenario `outdated-veto-in-a-slow-export`.

**Symptom.** A `value_pattern` has made a login in a trace no identity, so a mention links that trace. Its subject is erased while an export takes one row a second. In 4 of 96 runs, and 6 of 96 in a second series, the ready export had 1 or 2 of the 40 linked rows after the completion. Queries had none.

**Cause.** The link tombstone removes the record that withdraws the login. A lookup of owners that overlaps this reads the login in its link row and no withdrawal, so [the earlier fix](outdated-identity-in-an-export.md) drops an identity that would veto a link tombstone which exists at the end of the lookup. It read the ledger head for that, and then searched the view from the *start* of the lookup. A view is immutable, so it never had a tombstone that was committed in between.

The first guess, a withdrawal that moves from the record to a derived link and the ledger between the reads, was wrong: that record names nobody, and leaves no derived link.

**Fix.** `Config.ReadHead` returns the view at the head, and the lookup searches that.

**Test.** `TestLinkTombstoneDuringALookupOverrulesAnOutdatedVeto` commits the tombstone during the last read of a lookup, and failed in every run. The scenario then passed 300 of 300 runs.

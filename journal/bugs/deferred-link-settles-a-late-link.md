# A deferred link hid a late link

**Found by** an independent tester (a model), on real processes.

**How it showed.** During the scan of the upgrade from release 0.4.0, a rider with an earlier trace was erased. A record of that trace then named a rider whose erasure was completed. Reads after its 200 returned the linked records, until the scan had ended. Traces without the first erasure were hidden at once.

**Cause.** A [deferred link](../decisions/deferred-links.md) is a release of its owner that is marked as vetoed, although it has no verdict. Every tombstone that keeps its trace also settled the pending markers of its key, for a twelfth of `link_horizon`. The late link therefore got no provisional entry and no search. By reading, it was lost for good if the first filing was abandoned, and the release of a merged owner had the same effect.

**Fix.** A vetoed release settles no pending marker. If its veto is real, the search for the marker finds that veto again.

**Test.** `TestDeferredLinkSettlesNoLateLink`.

**Cost.** One search for a late mention in a trace with a recent vetoed release.

# `increase` dropped a delta series beside a cumulative one

**Found by** the independent check of queries.

**Symptom.** A selector of two counters with equal labels, one of each temporality, gave the increase of the cumulative one alone, with 200.

**Cause.** The rewrite joined both halves with `or`, which drops a right-hand series whose labels the left has. The function has removed the name by then.

**Fix.** The delta half gets a label for the union, and loses it afterwards. The engine then reports equal label sets as it does for two cumulative counters, with a 422.

**Test.** `TestCompatibleAPIsFindWhatTheyDisplay/MixedTemporality`.

**Cost.** Two more calls in a query of mixed temporality.

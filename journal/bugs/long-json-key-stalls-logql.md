# One line with a long key made `json` quadratic

**Found by** an independent tester (a model), by reading the scanner, and shown on three processes.

**Symptom.** `| json` over one valid line of 1.2 MB returned 503 after 11 s. With a key that was 100 bytes shorter it took 0.1 s.

**Cause.** Each member appended its key to the name of its object. If that name filled its buffer, each of 111,000 members copied 557 kB to grow it. The earlier iterator had the same pattern.

**Fix.** All members of a line share one buffer. The query takes 0.08 s.

**Test.** `TestMembersShareTheBufferOfALongKey`. `FuzzLineFields` now also compares the fields of valid objects with those of `encoding/json`.

**Cost.** None.

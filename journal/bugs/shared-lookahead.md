# An added key let an erased record return

**Found by** the independent check of filing and matching.

**Symptom.** An erasure removed a script of 60 statements. After two keys that start with `user` were added, its replay was stored.

**Cause.** All patterns shared one lookahead for a text, and each was charged 512 bytes for each statement. The added keys used it up before the last statement.

**Fix.** Each pattern has its own lookahead. SQL parameters, which all patterns share, are resolved under another, and without the state of the reader that needs them first. A statement is charged for the bytes that were read.

**Test.** `TestAddedKeysTakeNoLookaheadFromOthers`.

**Cost.** The worst case grows with the number of keys that share a first word. The slowest of over 1,000 texts of repeated fragments, 256 KiB each, took 6.8 µs a byte on a busy machine. Ingest still charges unusual lookahead to the probe limit of the batch.

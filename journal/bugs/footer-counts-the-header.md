# A footer that counted the header erased a rider

**Found by** the independent check of the clients.

**Symptom.** `=COUNTA(A1:A3)` below a header and two IDs is 3. Rider 3 was erased, with exit code 0. On three processes the row is now refused, the exit code is 1 and the rider's record stays.

**Cause.** [The earlier fix](file-rows-outside-the-table.md) bounded a count by the rows below the header. A range can also cover the header, titles, empty lines and other columns.

**Fix.** The bound is the line number, times the number of columns if the row has no text.

**Test.** `TestRowsOutsideTheTableAreRefused`.

**Cost.** A real ID below that bound, after longer ones, needs `--literal`.

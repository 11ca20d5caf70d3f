# SQL placeholders exceeded the probe limit

**How it showed.** An independent tester (a model) found it on real processes. 8,192 spans with `user_id IN (?,?,…)` of 300 placeholders, or an INSERT of 100 rows, named nobody and got a 413, on which a Collector discards the batch.

**Cause.** Each `?` was read as a value, several times, and each reading counted as an occurrence. A list of real IDs counted three times too.

**Fix.** A row is charged its distinct subjects, or a quarter of its readings if that is more. So the limit bounds memory as before, and time at four times as much. That changes no result and needs no upgrade. Matcher 5 also reads only the first two placeholders of a list. My first version read none, and `TestMatcherFindsWhatTheReleasedMatchersFound` showed that a literal erasure of `$2` then lost its matches.

**Test.** `TestPlaceholdersOfAListTakeFewProbes` and `TestListedIDCountsAsOneOccurrence`.

**Cost.** A literal erasure of a later placeholder, such as `$3`, no longer matches it in a list. Names such as `%(user_id_1_7)s` still take one probe each.

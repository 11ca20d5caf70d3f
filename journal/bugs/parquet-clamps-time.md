# Parquet changed times after the year 2262

**Found by** the independent check of exports.

**Symptom.** Every time from 2^63 - 1 ns on was exported as 9223372036854775806.

**Cause.** OTLP times are unsigned, the column is signed, and the writer clamped.

**Fix.** `time_unix_nano` is null for a time above 2^63 - 1, and `details` then has the exact one. An unsigned column was rejected: it would change the arithmetic of every existing reader, in which a negative difference then wraps or fails.

The new layout of the file moved a bit flip of `TestNoBitFlipHidesAParquetRowFromTheAudit` onto the value count of a page header. The library then returned rows without that column, and no error. The audit now checks the number of values in each row.

**Test.** `TestParquetKeepsTimesBeyondTheSignedRange` fails without the fix.

**Cost.** The column is optional instead of required.

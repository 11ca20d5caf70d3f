# Decorated values were filed and erased nobody

**Found by** the independent check of filing.

**Symptom.** A GUID in braces, `1.234.567.890`, `#48213007`, `48213008_x000D_`, `ada%40example.com`, `urn:uuid:...` and `Jan-45` completed with every record in place. An unknown JSON member refused only its row, although an unknown column stops a file.

**Cause.** The checks lacked these forms. Three dotted groups were let through as an IP address.

**Fix.** They are refused unless `literal` is set. An address counts as one only under a key with the word `ip` or `address`: 1.7% of ten-digit numbers are valid addresses. Removing the decoration was rejected, because telemetry can hold it too.

**Test.** `TestDecoratedValuesAreRefused`. `TestReadFile` accepted `10.100.100.100` as a `user.id` and expected a row error for an unknown member; both expectations are stricter now.

**Cost.** Real identifiers of these forms need `literal`. The file of `--related` sets it, because its values come from records.

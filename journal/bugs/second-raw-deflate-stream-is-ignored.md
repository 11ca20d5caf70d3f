# The second raw deflate stream of a body is ignored

**Found by** an independent tester (a model), on real processes and without a fault.

**Symptom.** A body with `Content-Encoding: deflate` and two raw streams got a 200, and 50 of its 100 logs were stored.

**Cause.** The decoder stops at the end of the first stream. Only the zlib form continued with the rest of the input.

**Fix.** Both forms use `zlibStreams`. Other bytes after a raw stream are now a 400.

**Test.** The encoder `deflate raw halves` of the decompression test failed before the fix. `FuzzReadBody` ran after it.

**Cost.** One comparison for each read of such a body.

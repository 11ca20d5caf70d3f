# A raw deflate stream that ends with the checksum of zlib is refused

**Found by** an independent tester (a model), on real processes and without a fault.

**Symptom.** A sender makes a raw stream by removing only the header of zlib, as `zlib.compress(body)[2:]` does. Release 0.4.0 stores its batches. After [the fix for several raw streams](second-raw-deflate-stream-is-ignored.md), each got a 400, which a sender does not retry.

**Cause.** The 4 bytes of Adler-32 were read as a second stream.

**Fix.** They are skipped if they equal the checksum of the stream before them. Other bytes after a stream, such as a line break, stay a 400, as in zlib. Ignoring any short remainder was rejected: it can be a stream with the last bytes of the body.

**Test.** The encoder `deflate checksum` of the decompression tests failed before the fix. `FuzzReadBody` ran after it.

**Cost.** A raw stream is checksummed, as a zlib stream is. It was not timed.

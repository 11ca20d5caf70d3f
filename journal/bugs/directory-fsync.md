# A failed directory fsync was retried

Found in the [review of library obligations](../measurements/library-obligations.md), which left it open because ext4 kept failing the retries.

Exports, the removal of replicas, the stored map and layout and several other callers returned the error, and their work was repeated. A kernel may report a write error only once. The retry then succeeds, the consumer acknowledges an erasure, and the deleted file returns after a power loss.

The filesystem of a node now stops it at the first failed fsync of any directory, and fails every later one, so no caller has to remember. The cost is a restart where a retry might have worked. Test: `TestRetryOfAFailedDirectorySyncFails`.

The same review had made the log evict its clean pages before recovery, without a test. `TestOpenReadsLogFromDisk` is that test.

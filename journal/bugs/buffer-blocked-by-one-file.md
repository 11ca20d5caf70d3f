# One missing or unreadable file blocked a buffer

**Found by** the independent check of edge cases.

**Symptom.** With the oldest of five files deleted or unreadable, `Drain` delivered none.

**Cause.** It returned the error of the read and kept the entry at the head.

**Fix.** A missing file counts as corrupt. An unreadable one is kept, because the error may pass, and `Drain` reports it after the later batches.

**Sibling,** from the independent check of clients and connectors: an empty batch with `OmitIngestID` gets no position, so `Deliver` failed for ever. It now succeeds.

**Tests.** `TestDrainPassesMissingAndUnreadableFiles`, `TestEmptyBatchWithoutAnIDIsDelivered`.

**Cost.** A batch that becomes readable again is delivered out of order.

# A cluster version

**Problem.** The handshake needed equal protocol versions, an unknown command stopped a node, and an unknown JSON field was ignored. Relaxing the first alone would let controllers diverge.

**Design.** The range of a node is committed with its boot, and the version rises in a change of the same registry, so a downgrade cannot race with it. Senders check named gates, and receivers decode strictly. Each request carries the version that its caller knows, because the callee may hear of a finalization later.

**Rejected.** A version negotiated by connection: a log entry or a file outlives the connection. Strict decoding of old log entries: they may have fields that no longer exist, so entries got a new format version.

**A mistake.** The first test of gates raised the version above the range of its own transports. The handshake rightly refused new connections, and the test hung.

**What remains.** A forgotten gate fails loudly, but only at run time. The cost of strict decoding was not measured.

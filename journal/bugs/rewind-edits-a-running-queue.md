# `rewind-queue` wrote to the queue of a running Collector

**Found by** an independent tester (a model), who ran the script while a Collector compacted its queue.

**Symptom.** The script exited with 0 after two writes to the live file, whose pages the Collector can reuse at any time. No damaged batch was seen. Where it failed as documented, `reserve-queue-space` left an empty reserve.

**Cause.** A compaction closes the file and renames a new one to its path. The script then got the lock of the old file, but read and wrote by path. The reserve was allocated only after the rewind.

**Fix.** Each attempt opens the path again and does not wait for the lock. All reads and writes go through that descriptor. The rewind follows the allocation.

**Cost.** The script needs `/proc`. A start after a kill can wait up to 1 s longer.

**Test.** `TestStartScriptLeavesARunningGatewayUnchanged`.

# A new cluster started at version 1 if a controller registered late

**Found by** a failure of `partial-inbound-cut-of-each-pair` in 1 of 68 runs of those scenarios. No node had checked its links, because their gate was closed.

**Symptom.** With default settings, one of three controllers took longer to start than the others waited. The new cluster had version 1 instead of 3, and so lacked everything behind a later version, the newest matcher included, until someone finalized an upgrade that had never happened.

**Cause.** The first placement takes the highest version that all nodes support. A voter of the control group that had not registered yet counted as supporting only the current one.

**Fix.** Such a voter no longer lowers the version if its handshake with the leader has shown a release that is at least as new. Waiting for its registration lost: a controller that fails at that moment would keep the cluster from starting.

**Test.** `TestControllerThatRegistersLateLowersTheFirstVersionOnlyIfItIsOlder`.

**Cost.** None. A voter with which the leader has never had a connection still gives version 1.

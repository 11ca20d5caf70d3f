# A later exemption reached an erasure that a backup added

**Found by** the independent check of the operator's tools (`exemption_reaches_earlier_erasure`).

**Symptom.** After a newer backup was added, or after a controller recovery, replays of an erased rider under an exempt key were stored.

**Cause.** An exemption applies to the tombstones with a higher sequence. Both paths appended all rules first, and the tombstones after them.

**Fix.** Each exemption is appended after the tombstones that precede it in its own history. The same code also keeps the exemptions when another rule of the change contradicts the cluster, and passes on the erased keys of an upgrade; both were dropped. Old commands replay in their old order.

**Test.** `TestAddedErasureKeepsItsExemptionsStatusDropsAndDownloads`.

**Cost.** A fork takes one rule version for each exemption.

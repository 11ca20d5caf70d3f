# A later exemption reached an erasure that a backup added

**Found by** the independent check of the operator's tools.

**Symptom.** After a newer backup was added, or after a controller recovery, replays of an erased rider under an exempt key were stored.

**Cause.** An exemption applies to the tombstones with a higher sequence. Both paths appended all rules first, and the tombstones after them.

**Fix.** Each exemption is appended after the tombstones that precede it in its own history. The same code also keeps the exemptions when another rule of the change contradicts the cluster, and passes on the erased keys of an upgrade; both were dropped. Old commands replay in their old order.

The order is not enough if the cluster already has the exemption, as after an operator has repeated it. The tombstone then gets a second one, whose digest is derived from the first and the exempt key. The matcher looks for it in that attribute, and a rule change with `rematch_version` scans the stored records, whose indexes omit such values.

| Rejected | Why |
|---|---|
| Moving the exemption after the added tombstones | It would lift it for the cluster's own later erasures, which removes other people's records. |
| Ranges of sequences in the rules | The index has only the earliest sequence of a digest, so a subject that was filed again would be missed. |
| The rule change of an upgrade for the scan | It turns on the matches of older matchers for all earlier erasures. |

**Tests.** `TestAddedErasureKeepsItsExemptionsStatusDropsAndDownloads`, `TestAddedErasurePrecedesAnExemptionThatTheClusterAlreadyHas`.

**Cost.** A fork takes one rule version for each exemption. Each distinctive value of an exempt attribute takes a second probe. An exemption that the other history lacks costs one more tombstone for each merged one, and a full scan.

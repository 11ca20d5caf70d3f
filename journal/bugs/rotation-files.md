# A rotation of the secret leaves files that do not work

**Found by** four independent testers (models), who followed the manual on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| After `retire`, every command failed TLS verification, so the last rolling restart never began. | The command removed the old authority from `ca.pem` while all nodes still served it. | `retire` leaves `ca.pem`. `tombline init` removes the old authority after the last restart. |
| After an undo of `activate` and `prepare`, the secret could not open the newest ledger backup. | The backup had the cluster key under the newer secret. | It uses the older of the two accepted secrets, as the server certificate does. The file of every step has that one. |
| After a rotation, the saved copy of the secret could not open the next backup. | No step said to replace that copy. | `prepare` and the manual do. |
| No step kept the files for an undo, and the next `prepare` failed halfway on the token of the abandoned secret. | | Each step saves what it replaces, and replaces any token that the current secret has not signed. |

**Rejected.**
- Wrapping the key under the retired secrets too. The saved copy would keep working, and so would a leaked one.
- Cross-signing the old authority with the new one, so that the new `ca.pem` verifies both. A leaked old secret could then sign certificates for ever.

**Cost.** One more command at the end of a rotation. Until it runs, the operator's `ca.pem` trusts the old authority, as the copies of all clients do.

**Tests.** `TestRetireKeepsTheAuthorityThatNodesStillServe`, `TestRotationKeepsTheFilesForItsUndo`, `TestBackupOfARotationOpensWithTheEarlierSecret`.

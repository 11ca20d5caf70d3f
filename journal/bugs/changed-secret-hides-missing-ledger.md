# A change of the secret hid a missing ledger

**Found by** the independent check of the operator's tools.

**Symptom.** Nodes restarted with a new secret and without their volumes. They stored the replay of an erased rider, and completed an erasure whose record came back with the volumes.

**Cause.** The marker and the age describe the first line of the secret file, and all tokens are new after a change.

**Fix.** A retired secret serves only to unwrap the key of an existing cluster. A cluster that forms with one and without a backup therefore lacks its ledger. Comparing the marker with every line would have missed new machines.

**Test.** `TestRetiredSecretShowsThatTheLedgerIsMissing`.

**Cost.** A deliberate new installation with such a file needs `ledger fresh-start`.

# An erasure was digested under older rules than those before it

**Found by** the independent check of links.

**Symptom.** An erasure through another node, just after the 200 for an exemption, got a permanent tombstone without a key, and removed other riders' records.

**Cause.** Filing used the rules of its node, on the assumption that a rule only adds probes. An exemption removes a digest.

**Fix.** The command carries its rule version. After the idempotent replay, the ledger answers an older one with the required version and files nothing. The node waits for those rules, and validates and digests again. Reading the version first would have left a race. Logged commands have no version and replay as before.

**Test.** `TestErasureIsDigestedUnderTheRulesBeforeIt`.

**Cost.** One more round trip for a filing that races a rule change, and an optional field.

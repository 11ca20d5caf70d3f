# The same subjects in another order got 409

**Found by** the independent check of edge cases.

**Cause.** The payload digest of an idempotency key covered the subjects as they were sent.

**Fix.** It covers them sorted and distinct, each under the key for which its spelling was declared. The key that it resolves to would change with a merge, and turn a retry into a 409. The key of a whole batch only sorts, because a batch can hold keys that become known later. The command also carries the old digest, which stored records have.

**Test.** `TestRepeatedErasureMayReorderAndRespellItsSubjects`.

**Cost.** An optional field of 16 bytes in the command.

# `receipt verify` passes a file that shows other content

**Found by** an independent tester (a model).

**Symptom.** A file with a changed `receipt` and the signed text under `Receipt` was valid. jq, Python and JavaScript showed the changed reference.

**Cause.** `encoding/json` compares names without case, takes the last duplicate, and ignores unknown members.

**Fix.** `SignedReceipt` decodes exactly its four members, once each. That is in the client package, so programs that call `Verify` get it too. The content of `receipt` needs no such check, because its bytes are signed.

**Cost.** A file to which someone has added a member of their own is refused, with that member's name.

**Test.** `TestSignedReceiptRefusesMembersThatAreNotSigned`.

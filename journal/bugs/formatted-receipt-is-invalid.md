# `jq .` made a receipt invalid

**Found by** the independent check of the clients, as a lead.

**Symptom.** A receipt whose reference had `&` or `<` failed `receipt verify` after `jq .`, although the manual allows indenting.

**Cause.** The signed text has those characters as `\u` escapes, which a formatter undoes.

**Fix.** `Verify` escapes them again. Signing unescaped text was rejected, because it would change the bytes of existing receipts.

**Cost.** None.

**Test.** `TestReceiptVerifiesAfterAFormatterUnescapesIt`.

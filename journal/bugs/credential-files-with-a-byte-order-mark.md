# Token and CA files with a byte order mark were refused

**Found by** the independent check of the clients, as a lead.

**Symptom.** A token or a certificate that Windows PowerShell or an editor had saved as UTF-16, or with a byte order mark, was refused by a message that did not name the cause.

**Cause.** These files were read as raw bytes. So were the secret file and the operator's certificate and key.

**Fix.** All five pass through one decoder. `DecodeText` was rejected for it: that refuses invalid UTF-8, and PEM files with comments in other encodings work today.

**Cost.** None.

**Test.** `TestCredentialFilesOpenInEveryEncodingOfAnEditor`.

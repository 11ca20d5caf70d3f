# A node that died during a response gave exit code 1 instead of 3

**Found by** an independent tester (a model), who killed the node during `tombline query --all`.

**Cause.** The command recognized a network error only as a `*url.Error`, which a read of the body does not return.

**Fix.** The client wraps each failed read of a body in `ResponseReadError`. Testing for `io.ErrUnexpectedEOF` was rejected: a truncated local file has that error too, and HTTP/2 has others.

**Test.** `TestInterruptedResponseHasTheExitCodeOfAnUnavailableCluster`.

# The Go client waited for ever in two cases

**Found by** the independent check of the clients, as leads. Both reproduced in a test.

**Symptoms.** With gRPC, `Send` retried an untrusted certificate until its context ended, although the manual says that it returns. A call of `Client`, and so of the command line, never ended if its node stopped responding.

**Causes.** gRPC reports a failed handshake as `UNAVAILABLE` with only a text. `Client` had no timeout.

**Fixes.** The credentials of each gRPC connection keep the certificate error of the last handshake, and a failed call returns it. `Client` fails a call, with a transient error, after `IdleTimeout` without progress.

**Rejected.** `http.Client.Timeout` would end long downloads and restores. `ResponseHeaderTimeout` misses a stalled body, and `Sender` shares the transport.

**Tests.** `TestSenderReturnsOnAnUntrustedCertificate`, `TestClientTimesOutOnAnUnresponsiveNode`, `TestClientCompletesSlowTransfers`.

**Cost.** One timer for each call. An upload whose socket buffer takes over 2 minutes to drain needs a larger `IdleTimeout`.

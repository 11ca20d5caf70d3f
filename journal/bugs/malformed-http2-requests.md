# The gRPC server served malformed HTTP/2 requests

**Found by** h2spec, which failed 11 of 145 cases: see [library obligations](../measurements/library-obligations.md).

**Cause.** The server checked only what a conforming gRPC client can get wrong.

**Fix.** It resets a request that lacks `:scheme`, has a connection header, or differs from its `content-length`. h2spec was not run again.

**Closed streams** were left open at first: the server must ignore the frames that follow its own reset, and kept no list of those streams. It now keeps the last 256. On any other closed stream, data gets a reset and headers end the connection. A stream that depends on itself is refused.

**Unchanged.** The token arrives after the TLS handshake, so no share can cover that. A rate limit would refuse the phones, which cause the same load. Stalled handshakes end by their timeout.

**Cost.** 256 stream IDs for each connection.

**Tests.** `TestMalformedRequestsAreReset`, `TestDecreasingStreamIDEndsTheConnection`, `TestDataOnAClosedStreamIsIgnoredOnlyAfterAResetByTheServer`, `TestStalledHandshakesDelayNoSenderAndAreClosed`. The requests of the older tests now have a `:scheme`.

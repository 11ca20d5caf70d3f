# The gRPC server served malformed HTTP/2 requests (partly open)

**Found by** h2spec, which failed 11 of 145 cases: see [library obligations](library-obligations.md).

**Cause.** The server checked only what a conforming gRPC client can get wrong.

**Fix.** It resets a request that lacks `:scheme`, has a connection header, or differs from its `content-length`. h2spec was not run again.

**Open.** Frames on closed streams, a decreasing stream ID and a stream that depends on itself are still ignored. The server must ignore the frames that follow its own reset, and keeps no list of those streams. TLS handshakes are bounded only by the connection limit and their timeout, since the token arrives after them.

**Tests.** `TestMalformedRequestsAreReset`; `TestDecreasingStreamIDEndsTheConnection` is an expected failure. The requests of the older tests now have a `:scheme`.

# When a response stops being a copy

## Problem

After an erasure completes, no matching byte may leave a node. A handler that has returned is not done: megabytes can sit in the send queue of the kernel, which delivers them whenever a stalled client reads again, even after the process has died.

## Options

| A response ends when | Flaw |
|---|---|
| the handler returns | net/http and the kernel still hold bytes |
| the connection closes | a keep-alive connection blocks erasures for ever, and an ordinary close still delivers the queue |
| a write timeout passes | the timeout does not cover queued bytes, and it kills long downloads that no erasure touches |
| the peer has acknowledged its last byte (`SIOCOUTQ`) | needs polling, and one response at a time on a connection |

The last one is used, with HTTP/1.1 only, and `SO_LINGER 0` so that an abort or a crash discards the queue. Connections that only ingest never get that option. The response records the byte offset at which it ends, so a later response on the same connection does not keep it alive.

## Details that the first sketch lacked

- net/http flushes after the handler returns, so an empty queue at that moment proves nothing. The middleware flushes first, and resets the connection after a panic, when net/http would flush too.
- `SO_LINGER 0` would truncate every `Connection: close` response, so `Close` defers the real close until the queue has drained. It must not block, because `http.Server.Close` calls it under a lock.
- `SIOCOUTQ` is a difference of sequence numbers, so a reset by the peer does not clear it. The TCP state is checked too.

## A wrong test

The first socket test wrote until `SIOCOUTQ` showed 96 KiB, reset the connection, and expected a short body. Under TLS the client received all 114,688 bytes. `SIOCOUTQ` also counts bytes that have arrived and await their acknowledgement, so the test had never filled the receiver. It now fills by `SIOCOUTQNSD`, the unsent bytes. The product keeps `SIOCOUTQ`, since an unacknowledged byte may be retransmitted.

This also marks the limit of the promise: bytes in the receive buffer of the client are delivered, and it can read them after the erasure has completed.

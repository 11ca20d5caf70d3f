# Running out of file descriptors

With `ulimit -n 1024`, 1,100 idle connections stopped a node: a directory could not be opened for its sync, and the caller took that for a failed fsync. The test reproduces it at a limit of 512, within a second.

There were two faults: clients could take every descriptor, and an open that says nothing about durability was fatal.

| Option | Verdict |
|---|---|
| Keep the log directory open | Covers one caller. In the test it was the segment store that failed, and Pebble also exits if it cannot create its log. |
| `netutil.LimitListener` | Idle connections would keep their slots for minutes, so `/readyz` and real senders would hang. It also hides `SetLinger` and `SyscallConn`, which an erasure needs to reset a response. |
| One limit for both client ports, with eviction of the longest idle | Chosen, at half the descriptors. A connection is safe for its first second; otherwise a busy node would evict each new one before its request. |
| Opens that wait on `EMFILE` | Chosen too, once, in the filesystem of `platform.Env`. The wait ends after 30 s, so that a node whose own files exceed the limit reports it. |

The peer port had the same fault, with 2,048 unauthenticated connections allowed at any limit. They now get an eighth.

An expired certificate is logged and exported, and does not stop the node: a node that refused to start would block every erasure.

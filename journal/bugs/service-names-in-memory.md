# What an erasure misses in memory

## Question

Two things rest in memory without a watermark: the service names of the traffic tables, and the batches that a node holds for credit. Can either bring a rider back?

## Held batches: no

The receiving node has not filtered a held batch, and derives nothing durable from it. The leader filters it on arrival, at the stamp of its last erasure entry or later, and proposes it under the mutex that orders erasure entries (I2). So it is a late arrival, like one in a socket. `TestBatchThatIsHeldThroughAnErasureIsDropped` holds four batches, and leaves one in a socket, from before the 202 until after the completion. It passed without a change.

## Service names: yes, in two ways

No name reaches a file. The traffic, the ingest rules and the drop counts return names, after a check against the ledger head.

| Fault | Cause | Fix |
|---|---|---|
| `phone/ada%40example.com` and `user_id=0x2a` were shown after their subjects were erased, although their records were removed | The check compared parts of the name with tombstones. It was thought to be stricter than the matcher, but decoded no escapes. | It also runs the matcher |
| A response that had stalled in the network delivered a name after the completion | These responses were not registered with the reader consumer | They are. One that holds an erasure back for 5 s is reset. |

The drop counts of 0.3.0 have both faults. `TestServiceNameThatTheMatcherErasesIsHidden` and `TestErasureEndsAStalledResponseWithServiceNames` failed before.

A name that neither matches nor contains an erased subject is shown, even if only that person's records had it. Showing which service still sends erased people is the purpose of the drop counts.

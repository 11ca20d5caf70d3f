# Seeing and stopping a flood

**Problem.** An operator could not tell which of 4,000 services or which token flooded, and could stop a token only by revoking it, which makes a Collector discard its data. The rejected options below were reasoned about, not built.

## Counting

Only the partition leader parses a gzip body with an ingest ID, so services are counted there, and tokens on the receiving node. The rows of a resource share its bytes, so finding the runs compares one address a row. A run costs one `service.name` lookup and one SipHash, and a batch takes the lock once.

In profiles of three nodes under stock traffic, finding the runs takes 0.2% of their CPU time, and counting by token 0.03%. **Wrong guess:** that the table would cost the 46 ns a resource of its microbenchmark. It took 0.74% and 0.84% in two runs, in cache misses. Samples are now buffered and counted 16,384 at a time: 0.37% in one run.

| Question | Rejected | Chosen |
|---|---|---|
| Names as labels | A check against the tombstones: the subject can be erased after the scrape. Names without digits: `user.name` has none. | Keyed digests. The API joins them with names from memory, after a read of the ledger head. |
| A full table | Counting new names as "other": a sender that invents names would hide a service that starts to flood later. | Evict the lighter half, about once in 4,096 new names. |
| Which names have series | The top 20 at each scrape: bounded at any moment, but invented names would add 20 series a scrape to Prometheus. | 20 labels, which change owner at most once a minute after a burst. |

## The limit of a token

| Option | Verdict |
|---|---|
| The limit divided by the nodes | A gateway that uses one of 400 nodes gets 0.25% of it |
| Each partition leader enforces the share of its slots | No coordination, because IDs hash evenly. But a refused body has then been forwarded, and the burst is one batch for each partition |
| Shares from the controller leader | 1,000 nodes would report to the node whose calls must stay few, and limits would freeze without a quorum |
| One bucket on the node that the token hashes to, with leases | Chosen |

The record count is known only after the leader has parsed the batch. So a request is charged an estimate from its declared size and the token's recent ratio, and the next lease pays the difference. A lease is granted up to 2 s ahead, so that nodes queue instead of polling. A node leases what it has used in the last half second, which makes about two calls a second for each node and limited token. At 1,000 nodes that all receive one limited token, that is 2,000 small calls a second on the owner; it has not been measured.

**A mistake.** An unused balance first expired whole after 10 s. A node that sees a request less often was granted a delayed lease, refused the request, and lost the lease before the next one: the token got 1% of its limit. One request of the balance now stays.

The refusal is a 503 and not a 429, because senders and the client already treat that one code as transient.

`TestAdmittedRateIsTheLimitForAnyNodesAndBatches` admits 95 to 110% of the limit over a minute, through 1 or 12 nodes, with records of 20 to 700 bytes and batches of up to three times the limit. At 90% of the limit it refuses nothing.

## The drop of a service

A dropped row takes the path of an erased one, so its link row goes into the log entry and no new mechanism keeps links. Dropping at the receiving node would have saved the forwarding, but needs a parse there and a second way to carry link rows.

A retry must repeat the count, so it is in the idempotency record: in the high half of the varint of the malformed count, which earlier releases left zero. No stored format changes its version, and the cluster version keeps it from older nodes.

Resent and restored batches were acknowledged, so no drop applies to them. A restoration cannot tell dropped rows from lost ones, unless the missing rows are exactly as many as the first response rejected. It then restores both, because storing too much is the smaller harm.

The rules travel in the cluster map, like the settings. So they apply while the controllers are down, and recovered controllers adopt the newest from the nodes. A separate key with its own refresh, as for revocations, would have needed a cache file and lost a lifted drop in a recovery.

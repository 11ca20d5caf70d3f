# A node that was cut off kept its senders

**Problem.** A node whose peer packets were dropped refused every batch, but `/readyz` stayed 200 and its connections stayed open. A load balancer only chooses a node for a new connection.

A stock Collector 0.165 sent through a TCP balancer, with its first connections on that node of three. The table counts the 125 batches of each protocol that it got in the 50 s after the cut, up to 40 s later. Each cell is one run.

| Balancer | 0.3.0: gRPC, HTTP | Now: gRPC, HTTP | Not ready after |
|---|---|---|---|
| Checks `/readyz` | 0, 124 | 125, 125 | 3.4 s |
| Round robin without a check | 0, 125 | 125, 125 | 2.4 s |

## Readiness

| Option | Why not |
|---|---|
| Failed heartbeats | An outage of the controllers would remove every node, although ingest works. |
| The share of failed batches | A node that the balancer has removed gets no batch, and never returns. |
| Any reachable peer | The nodes of a zone that is cut off reach each other. |
| A probe of every partition | Its cost grows with the square of the cluster. |

Each node probes the log replicas of up to five partitions every 2 s, and needs a majority in most of them. A replica that the controllers report as down counts as reachable while the controllers respond: no other node would do better, and the operator needs the balancer to run `recover`.

A node that is not ready still tries each batch. Refusing at once would save the sender 5 s, but would turn a wrong result of the probe into an outage.

## Connections

Closing after every 503 would add a TLS handshake to each refusal of an overloaded node. A connection closes only if the node is not ready, or the request took 3 s. The second rule covers a node that misses only some leaders, and allows one handshake in 3 s. `GOAWAY` is also sent for a cancelled call, because the Collector's gRPC timeout equals ours.

## Retry-After

The Node.js exporter uses the header instead of its backoff, for five retries within 10 s, so `Retry-After: 1` ended them after 5 s instead of about 8. The Collector and the Go SDK take the larger of the two. The API promises the header, so a request without an ingest ID now gets 2 s. The Go client adds the header to its own backoff and always sends an ID; it keeps 1 s, so its failovers are no slower.

## Health checks

The token was checked before the gRPC method, so a balancer's probe counted as a refused sender. An unknown method now needs no token and follows readiness. net/http reports failed handshakes only as text: those of a client that just left are debug messages, and the others warn once a minute.

# A gateway never drained its backlog on a slow link

**Found by** the independent check of the clients.

**Symptom.** A Collector with `gateway.yaml`, a backlog and a slow uplink kept the link busy and did not drain its queue.

**Cause.** It runs 10 uploads for each of three signals. On 512 kbit/s each gets 2 KB/s. The exporter's timeout of 60 s and the node's minimum of 8 KiB/s both ended such an upload, and its retry started from the first byte.

**Fix.** The exporter's timeout is 10 minutes, and a node accepts 1 KiB/s. Thirty batches of 650 KB then need 260 kbit/s.

**Rejected.** Fewer consumers by default: a gateway with small batches and a long round trip needs them. No timeout: a paused node would hold an upload for ever.

**Test.** `TestGatewayUploadCompletesOnASharedUplink` reads the timeout from `gateway.yaml` and uploads at 2 KB/s in simulated time.

**Cost.** A gateway waits up to 10 minutes for a paused node. A slow sender can hold its buffer eight times as long, within the share of its token.

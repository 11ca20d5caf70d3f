# A slow disk of a partition leader shortened the retention

**Found by** random simulation seed 6100013, which has a `retention` of 45 s.

**Symptom.** "two copies: record 83.4 at position 0:36 was, at 1m8.5s, durable only on one disk". Repeats of the seed also gave `missing_record` in queries and histograms: 3 of 24 runs failed at 7891174c, and 2 of 24 at 0c7ffc67. The message suggested a lost copy, but that batch was sent at 23.517 s, so the copy was missing 16 ms before the end of its retention. Storage had expired it early.

**Cause.** A node stamps arrivals with the uptime of its last heartbeat, plus the time since it has applied that uptime. It applies the uptime after it has stored the map of the same response. On a slow disk that takes seconds, so the arrival clock went back by the time of the write, and the records that followed expired that much early. A delayed response had the same effect.

**Fix.** `ConfirmUptime` takes the times at which the heartbeat was sent and its response received. The leader has read its uptime between the two. The extrapolation starts at the second, and the arrival clock moves only as far as that interval requires. Expiry still uses only the confirmed uptime.

**Rejected, not built.** An extrapolation from the start of the heartbeat alone. It would put arrivals up to 3 s into the future after each election, and a new leader would let the uptime run faster than time.

**Limit.** The first heartbeat after a start has no earlier estimate. If the network delays its response by over 1 s, arrivals are early by that delay until a faster heartbeat.

**Cost.** None.

**Tests.** `TestSlowWriteOfTheMapMakesNoArrivalOlder` and `TestDelayedHeartbeatMovesNoArrival` fail without the fix. With it, the seed passed 80 of 80 runs.

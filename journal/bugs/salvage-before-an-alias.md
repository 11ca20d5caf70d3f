# Linked records stayed after `recover` with later aliases

**Found by** the independent check of the core. In one history, 6 traces kept linked records. Reads showed that 4 had lost their naming record first, and none showed the other 2.

**Reproduction.** The same scenario damages every copy of a segment, runs `recover` and adds an alias every 25 s. The recorder was extended to read a rider's records before each erasure. In the last three of six histories it also read the recent records before each alias. They had 708,000 records and 1,136 erasures, at 36f4ac4 and d515fae.

| Histories | Traces that kept linked records | Their naming record preceded its alias | A read lacked it before it could match |
|---|--:|--:|--:|
| First three | 12 | 12 | 10 |
| Last three | 9 | 9 | 9 |

The other 2 were erased before their alias, and had no read just before that. The second extension was added for such cases.

**Cause.** A record before its alias has no link row, so it is the only evidence of its link. `recover` had destroyed its page. That is the known loss of every copy of a link, and nothing was changed. The data of the first history is gone, so that its 2 traces had this cause is inferred.

**Also seen.** One history lost 6 records that had arrived about 3.5 s before the `oldest_arrival` in the report of their window, beyond the 3 s that the checker allows. By reading, a window takes that time from the newest arrival of its first segment.

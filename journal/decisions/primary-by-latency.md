# Choosing the primary follower by its latency

## Problem

A partition with a [standby](../measurements/stock-traffic.md#the-standby) commits on one given follower. The two swapped roles at each stall of 50 ms, plus the time to catch up, whoever had caused it. So a follower with many shorter pauses stayed the primary, and one pause of the good follower, or of the leader itself, brought the bad one back. On 165 one-core collectors, catching up was about 17% of the proposed bytes, and highest on the busiest leaders.

## Decision

The leader keeps a mean of each follower's time to acknowledge, from the 3 s in which both get every entry.

| Rule | Why |
|---|---|
| The faster follower is the primary if they differ by 8 ms | A smaller margin would undo the even spread by zone |
| The stall timeout grows by three times the standby's latency | If both are slow, the leader is, and catching up adds to its load |
| A primary that takes twice the standby's latency plus 16 ms is compared again | It may never stall for long enough |
| The standby's latency decays within about a minute | It is no longer measured. If all disks take 35 ms, that costs a catch-up about every 90 s. |

## Results

Four collectors and three partitions at 60,000 records/s. The spare collector is stopped for 60 ms of every 80 and gets no requests. Alternately three times, with exact counts; ack p99 in ms:

| | Before the fault | Its first 5 s | The next 12 s |
|---|---|---|---|
| Swap at a stall | 60, 50, 52 | 103, 90, 83 | 602, 101, 97 |
| By latency | 58, 46, 21 | 80, 75, 80 | 60, 52, 50 |

An earlier series on cores that others used decided nothing: 107, 126 and 1,302 against 465, 10,012 and 128, with up to 3.4 s before any fault. The saving in catch-ups on a busy leader is not measured.

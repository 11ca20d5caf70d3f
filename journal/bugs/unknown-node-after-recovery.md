# A node that only lost controllers knew blocks no erasure

**Found by** the manual, which states it as a limit, and reproduced by the independent check of the operator's tools. **A part of it is open.**

**Symptom.** Controller C stops. Node N joins through A and B, takes data and stops. A and B are destroyed and C is recovered. An erasure completes while the disk of N has the rider.

**Why no recovery can fix it.** Compare the history in which A and B are destroyed before N joins. Every disk that the recovery can reach is the same in both, and the operator gives the same commands. In the second, the documented steps must end with completed erasures. So they do in the first.

**Fix.** N must not have the rider. A node that joins after the first placement is *provisional* until every controller has stored a map with it, or is attested, replaced or quarantined. Replicas, shards and exports go to a provisional node only if too few others can take them.

| Option | Why not |
|---|---|
| Give N nothing at all, or refuse its join | C may be lost for good, and N its replacement. The cluster would keep one copy too few until someone attests C. Another reproduction requires that repair without an attestation |
| Block erasures after each recovery until the operator confirms a list of machines | The manual already asks for that comparison. A command adds no information, and blocks every recovery that follows the released manual |

**Test.** `TestNodeGetsNoRecordsUntilEveryControllerKnowsIt`.

**Cost.** While a controller is down and not attested, added nodes take no load. Each join makes one more map version. The map gains `is_provisional`.

**Open.** N still blocks no erasure, and has records if a repair or an export had no other node. `TestErasureWaitsForANodeThatOnlyLostControllersKnew` remains an expected failure. N is adopted and scrubbed when it starts.

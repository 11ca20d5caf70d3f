# A node that only lost controllers knew blocks no erasure

**Found by** the manual, which states it as a limit, and reproduced by the independent check of the operator's tools (`kb6_unknown_node_blocks_no_erasure`). **It is open.**

**Symptom.** Controller C stops. Node N joins through A and B, takes data and stops. A and B are destroyed and C is recovered. An erasure completes while the disk of N has the rider.

**Why no recovery can fix it.** Compare the history in which A and B are destroyed before N joins. Every disk that the recovery can reach is the same in both, and the operator gives the same commands. In the second, the documented steps must end with completed erasures. So they do in the first.

**The two ways around that.**

| Option | Why not |
|---|---|
| Give N no data until every controller has its registration | C may be lost for good, and N may be its replacement. The cluster would then keep one copy too few until someone attests C, so that the next failure loses confirmed records. `lost_controller_keeps_vote` requires that repair without an attestation. Ending the wait after `repair_delay` would pass the script, but leaves the same history with a longer pause. |
| Block erasures after each recovery until the operator confirms a list of machines | Step 2 of the manual already asks the operator to wait until every surviving node is listed. A further command has the same information, and would block every recovery that follows the released manual. |

Neither was built. A node that any running or returning node knows is adopted and blocks erasures. N itself is adopted and scrubbed when it starts.

**Test.** `TestErasureWaitsForANodeThatOnlyLostControllersKnew`, an expected failure.

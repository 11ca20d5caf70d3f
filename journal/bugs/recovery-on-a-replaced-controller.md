# A recovery on a controller that the group had replaced

A fourth controller that is down for `repair_delay` leaves the control group. After `--recover-controllers` on it, the running nodes kept asking the three former members for ever, so nothing could be read or erased. One of about 200 random seeds showed it, and 1 of 16 seeds of a new scenario.

The first guess was a defect of that scenario, and the first remedy a sentence in the manual. A random seed then failed in the same way.

| Option | Result |
|---|---|
| Ask every node with the controller role | A call tries each target in turn, and a silent one costs 1.5 s. Every failover would wait for the controllers that are down, and a cluster with the default roles has 1,000 targets. |
| Ask the join addresses again, for a hint | Works only once a replacement runs at such an address. |
| **After three failed heartbeats, also ask one standby controller, another each time** | Chosen. An election ends before that. |

`survivor-that-the-group-has-replaced` failed 8 of 8 runs before, and 0 of 8 after.

# A recovery of the controllers suspended an exemption

**Problem.** [An earlier fix](recovery-forgets-protecting-rules.md) had left two suspicions about `exempt_keys`. Each got a test.

**An exemption that the survivor has missed: real.** A recovery repeats the rules of its survivor, and adopts the lost ones in later entries. In between, a node that had both the exemption and a later erasure matched that erasure under the exempt key, so it would drop another person's record. `TestExemptionOfLostControllersKeepsRowsUntilItsAdoption` failed. It was not shown on real processes.

| Option | Verdict |
|---|---|
| Hold every node back until the adoption | It changes how all nodes join, and a running node would stop ingest. |
| Check each match again under the lost rules, as for links | A second scan on the ingest path. |
| Compile the rules with every exemption of an earlier version | Chosen. Rules only grow, so the result differs only in that interval. The node already took the start of each exemption from all versions. |

An erasure that is filed while no running node has the exemption precedes it, and matches under that key. Nothing can know better.

**The order after a restore: not reproduced.** Every node adds configured exemptions before it serves, so they precede each erasure that is filed again, and the erasures of the backup still match: `TestConfiguredExemptionPrecedesTheErasuresThatAreFiledAgainAfterARestore` passed without a change. For rules that were added through the API, the manual asked for the original order, which an operator rarely has. It now asks for the rules first, because that error deletes nothing.

# Attesting dead machines without a person

## Problem

A dead disk blocks every erasure until someone attests it (I8). The blocked share of the time is 1 − exp(−nodes × loss rate × time to attest). These figures are calculated:

| 1,000 machines | Attested after | Blocked |
|---|--:|--:|
| 4% lost a year | 24 h | 10% |
| The same | 1 minute | under 0.01% |
| The test fleet, which lost 4 of 185 in 23 minutes | 2 minutes | 85% |
| The same | 20 s | 27% |

## Options

| Option | Verdict |
|---|---|
| Attest after a timeout | Rejected. An unreachable machine has its records and may be sending them. |
| A client for each cloud provider | Rejected: several SDKs, and none fits owned hardware. |
| A script outside the cluster that calls `decommission` | Possible before. It needs an admin token, runs without failover, and cannot tell whether the node called between its question and its request. |
| **The controller leader asks a command or URL** | Built. |
| Encrypt each directory under a key that the controllers destroy | Not built. It would cover a disk that is off but not destroyed. |

## Decisions

- A wrong confirmation makes receipts false, and wipes the disk if it returns. So anything unclear counts as no: another status or exit code, a redirect, an unknown or repeated member, a name in another case. `encoding/json` accepts the last two, and takes the later of `"disk_destroyed": false, "disk_destroyed": true`, so the members are read as tokens.
- The response must repeat the node ID. A constant or cached answer then confirms at most one node.
- A confirmation is dropped if the node has called, booted or been replaced since the question.
- Plain HTTP is refused beyond the loopback interface.
- The response is limited to 1 KiB, because the map and every later receipt hold it. A thousand lost machines with responses of 150 bytes add 150 KB to each receipt. That growth is not solved.
- Receipts name only the program or the host. Arguments and paths often hold credentials.

It is off by default because only the operator can name the command. It has run only against mocks.

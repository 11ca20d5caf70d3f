# Following the manual as a new user

The README, the deployment guide, the runbook and the client page were followed at commit ddc758b, from a fresh clone with an empty home directory, module cache and build cache.

Four hosts and an operator's machine were network, mount and host-name namespaces on one bridge, each with its own `/etc`, `/usr/local/bin` and `/var/lib`. The binary came from the archive of `scripts/release`. Nodes ran the command line of the unit as the user `tombline`, with TLS and tokens.

| Step | Result | Change |
|---|---|---|
| README: `dev --demo` | Worked | |
| README: `go install`, `tombline query`, `tombline erase` | `command not found`: `~/go/bin` is not on a new user's `PATH` | The line sets `PATH` |
| Install from source | The unit runs `/usr/local/bin/tombline`, but the page installed into `~/go/bin` | It builds and installs there |
| Install from the archive, `init`, start, `readyz`, tokens | Worked. The page did not say to copy two files to each machine | It does |
| A certificate of one's own | `permission denied` for a key with the usual mode 600 | The page gives group and mode |
| Prometheus with the shipped files | After a node was killed, `TomblineNodeDown` and `TomblinePartitionsUnderReplicated` were pending | |
| The three examples of the client page, from another module | The sender failed with `unknown authority` | The example sets `CAFile` |
| Rolling restart under gRPC ingest with gzip and erasures | 436 requests, 4 failed attempts, counts verified; each node stopped within 0.15 s | |
| `unreachable`, and an export meanwhile | As described | |
| `replaced`: old directory started on another machine, new ID drained | As described, but it ends with no node at an address of the `join` list | One more step |
| `quarantined`: a copy 10 s old restored | Wiped after 4 s and rejoined | |
| Two of three machines destroyed: recover the controllers, attest, recover the partitions | Worked. The "usual command" exists only inside the unit, and the node then answered 503 for 30 s without a log line | The page says both |
| Adding a machine | Replicas moved to it | |
| `disk_full` on a 400 MB volume | Blocked with that cause while ingest continued; resumed by itself | |
| Changing the secret | Worked; the receipt key stayed the same | |

Not tried: systemd itself, and the gateway step, which `test/otel` covers with the real Collector. Grafana and `logcli` are still untried, because neither Debian 12 nor the conda-forge packages at hand include them.

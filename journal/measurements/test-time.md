# The time of the test suite

The suite must take under 10 minutes on two cores, and had reached 9m41s. The aim was 7 minutes without dropping an assertion or a scenario. It takes 5m46s when the rest of the machine is moderately loaded, and 8m34s when it is overloaded.

Each row is one run of `taskset -c 18,19 go test -count=1 -json ./...` with a warm build cache. Except in the last row the other 30 cores were overloaded. Each run had scheduling priority on its two. Tests were added between the runs.

| Commit | Process tests at a time | Wall time | CPU | Of that: `test` / simulation / other tests | Slowest simulated seed |
|---|--:|--:|--:|--:|--:|
| 534d10a | 4 | 581 s | 968 s | 433 / 260 / 207 s | 27 s |
| After the changes below, not kept | 10 | 512 s | 910 s | 444 / 224 / 179 s | 61 s |
| b61c62a | 6 | 514 s | 932 s | 417 / 266 / 183 s | 62 s |
| 2c6fe27, at a load average of 30 | 6 | 346 s | 403 s | 201 / 89 / not summed | under 28 s |

The last row ran every test of the one before. Even `placement`, which only computes, took 2.4 instead of 5.0 CPU-seconds, so most of that difference is the load of the machine and no gain. The old commit was not timed under that load.

The first guess was idle waits. But on the overloaded machine the two cores were already 83% busy, and are now 91% busy, so 7 minutes there needs about 150 fewer CPU-seconds. The profiles of the nodes are flat: about 45% is in the kernel, much of it wake-ups. A seed counts as deadlocked after 120 s, so more process tests at a time would endanger the simulation, which runs beside them.

On 32 shared cores `go test ./test` takes 137 s, because the tests that load the CPU now run in parallel there.

| Change | Gain |
|---|---|
| The simulation audits a file once if its live and durable states are equal, and caches directory listings. The segment audit formats no error for frames of other kinds. | 8 seeds: 33.5 to 29.0 CPU-seconds, measured together. A removal of logs or segments without a directory fsync is still reported in the durable state. |
| The services of the workload are built once in a process | 43 ms to 1 ms for each later workload, with the same bytes |
| The matching cases are sent 16 at a time | 44 to 38 CPU-seconds |
| The harness links without DWARF | not measured |

| Tried and dropped | Result |
|---|---|
| `inspect` in the test's process for each of 402 matching cases | 44 to 38 CPU-seconds: the audit costs more than the process. Not worth the lost coverage of the command. |
| `GOMAXPROCS=1` for the nodes | 14.8 to 13.9 CPU-seconds in one test; a node raises it to 2. |
| `GOGC` of 150 or 800 instead of 400 in the simulation | 11% more CPU; 4% less, with 47% more memory |

## At 49a5ab48

The suite had grown to 103 packages. On two cores that other programs shared, at a load average near 100, it took 12m21s and 1,027 CPU-seconds, of which the tests had 904: 240 in `test`, 148 in the simulation and 127 in `assembly/node`. Even two free cores would need 8.6 minutes at that cost. So 12 of the 16 default seeds, two fault tests that wait for 30 s and three console tests now need `-slow`, with which CI runs them as before. At 24c1f59e it then took 9m13s and 820 CPU-seconds, again on shared cores, at a load average of about 70. Each figure is one run with a warm build cache.

## Three flakes

| Test | Cause | Fix |
|---|---|---|
| `TestConsoleFollowsAnIncident` | It opened a page as soon as the port accepted a connection. A starting node replaces its placeholder listener, and a request in between gets no answer. | It waits for `/readyz`. |
| `TestFullDiskAcknowledgesNothingAndHeals` | Its cleanups unmounted the disks before they stopped the nodes, and a node that synced a directory in between exited. | The mounts precede the cluster. |
| `bit-flip-in-every-kind-of-file`, 3 of 12 runs | It required a segment in a storage replica, which rounds remove. | It sends records until it has damaged one: 0 of 24 runs fail. |

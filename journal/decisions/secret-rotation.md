# Rotating the secret without a stop

A new secret needed a restart of all nodes together and ended every token. A Collector treats the 401 as final: it stored 0 of 100 queued batches.

| Option | Result |
|---|---|
| Accept every line of the secret file | Smallest, and wrong: operators of 0.3.0 keep a leaked secret on the second line, where it must only unwrap the cluster key. It would regain full access at the upgrade. |
| Commit the secrets in the control log | No restart, but a node must authenticate before it can read that log, and one that was down during the change could never rejoin. The secret would also rest in every data directory. |
| Keep listed tokens valid for ever, by a stored hash | A token is a deterministic MAC of claims that are not confidential, so the holder of a leaked secret can recompute each listed token. It gains nothing over accepting the old secret. |
| Cross-sign the new client authority with the old | The released authority has a path length of 0, so clients refuse an intermediate. |
| **Three steps, with a `next:` or `previous:` line** | Chosen. Each is a rolling restart, and adjacent steps accept each other. |

One label, "also accepted", was the first draft. It cannot tell which of the two authorities the clients know. With two labels the rule is simple: the older one signs the server certificate until it is retired, so that `ca.pem` and the token of a client change together, at the operator's pace.

`TestSecretRotatesUnderLoad` makes nine restarts of a secured cluster beside a verified load with erasures, at 2,000 records/s. Not run yet: a real Collector behind a balancer, at 70% of the peak.

Nothing stops an operator who skips a rollout. The node that is two steps away is then cut off, which costs what one stopped node costs.

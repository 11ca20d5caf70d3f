# The Helm chart

| Question | Options | Choice |
|---|---|---|
| How a pod learns its zone | One StatefulSet with a spread constraint, and an init container that reads the label of its machine; or a StatefulSet for each zone | The second. It needs no API token, and a volume is bound to its zone anyway. |
| Updates | `RollingUpdate`; `OnDelete` | `OnDelete`. With a set for each zone, a rolling update stops three pods at once, which can be every log of a partition. |
| The disruption budget | One for each role or zone; one for all | One for all. Budgets are independent, so two of them allow the eviction of both copies of a shard. |
| Readers | A `ClusterIP` Service; the headless one | Headless. A Service is a NAT today and a buffering proxy under a mesh or a cloud balancer, where the erasure promise ends. The price is that it lists pods that are not ready. |

Writing the steps for a scale-down showed a trap. A drained node exits with 0, a StatefulSet restarts it, and it joins as a new node within seconds. The scale-down then leaves a node that is down and blocks every erasure. Letting the process idle instead of exiting fails the liveness probe, with the same result. `--decommission-marker-file` refuses the restart. The node [writes that file](../bugs/markers-and-refused-binaries.md) before it removes its identity.

The marker of the used secret is on the data volume, beside the directory: a second claim would be deleted by the same command as the first. A cluster on new volumes is therefore recognized only by the age of its secret and by its tokens.

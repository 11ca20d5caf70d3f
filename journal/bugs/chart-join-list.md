# The chart let empty controllers form a second cluster, and had no restore

**Found by** an independent tester (a model), with the rendered configuration on real processes.

**How it showed.** With six controllers, the first pod of each zone restarted on an empty volume, and those three formed a second cluster beside the running one. By reading, the tester also found that the chart could neither pass a backup nor recover one pod, and that ingress-nginx would answer 413 above 1 MB, which a Collector discards.

**Cause.** `join` listed three controllers, although a cluster forms as soon as all listed ones are empty. `extraArgs` reaches a whole group, and the image has no shell.

**Fix.** `join` lists every controller. `restoreLedger` mounts a volume and sets the flag. `recoverControllers.pod` stops that StatefulSet and runs a Job on the claim; an argument for one pod is impossible, because a StatefulSet has one template. The Ingress has default annotations without a body limit, so that the node, which marks its refusals, decides.

**Test.** `TestChartListsEveryControllerInJoin` and `TestChartIngressPassesLargeBatches` fail on the old chart. `TestRenderedChartRestoresABackupAndRecoversTheControllers` runs both procedures as processes. No Job or Ingress has run in Kubernetes.

**Cost.** A new cluster waits for all its controllers. A recovery stops the other controller pods of that zone, which return as late survivors.

# The image of deploy/container/Dockerfile, with a tag or a digest.
image: ""
imagePullSecrets: []

# The Secret with the key cluster.secret, from "tombline init".
secretName: ""
# A Secret of type kubernetes.io/tls that replaces the default certificate for clients.
tlsSecretName: ""

# Values of the label topologyKey on the Kubernetes nodes. Each group has a StatefulSet in each zone.
zones: []
topologyKey: topology.kubernetes.io/zone
clusterDomain: cluster.local

# Fields of the configuration file. The chart sets join and expected_nodes, and extends tls_names.
config: {}

# A group can override each of these.
groupDefaults:
  replicasPerZone: 1
  # The volumes must be encrypted, honor fsync, and be part of no snapshot or backup.
  storageClassName: ""
  volumeSize: 100Gi
  resources:
    requests: {cpu: "2", memory: 4Gi}
    limits: {memory: 4Gi}
  nodeSelector: {}
  tolerations: []
  extraArgs: []

# Exactly one group has the role controller. All its pods form the cluster, so keep it small.
groups:
  core:
    roles: [controller, collector, storage, query]

# The Service for senders has only the gRPC port, so that no reader passes through its proxy.
ingestService:
  type: ClusterIP
  annotations: {}

# Publishes only the OTLP/HTTP paths. The annotations are those of ingress-nginx. Another controller needs
# the same: HTTPS to the backend, no body limit below that of the nodes, and no copy of a body on its disk.
ingestIngress:
  host: ""
  className: ""
  tlsSecretName: ""
  annotations:
    nginx.ingress.kubernetes.io/backend-protocol: HTTPS
    nginx.ingress.kubernetes.io/proxy-body-size: "0"
    nginx.ingress.kubernetes.io/proxy-request-buffering: "off"

# With a volume, the controllers start with --restore-ledger.
restoreLedger:
  # The source of a volume, such as {secret: {secretName: NAME}} or {persistentVolumeClaim: {claimName: NAME}}.
  volume: {}
  # The path of the backup in that volume.
  file: ledger.backup
  # Unless empty, only the controllers of this zone mount it.
  zone: ""

# With a pod, its StatefulSet is stopped, and a Job runs --recover-controllers on its claim.
recoverControllers:
  pod: ""
  # The code that a refused attempt has printed.
  confirmation: ""

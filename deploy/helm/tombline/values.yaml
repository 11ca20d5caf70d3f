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

# Exactly one group has the role controller. Its first pods in each zone form the cluster.
groups:
  core:
    roles: [controller, collector, storage, query]

# The Service for senders has only the gRPC port, so that no reader passes through its proxy.
ingestService:
  type: ClusterIP
  annotations: {}

# Publishes only the OTLP/HTTP paths. Its annotations must select HTTPS to the backend and bodies of 64 MiB.
ingestIngress:
  host: ""
  className: ""
  tlsSecretName: ""
  annotations: {}

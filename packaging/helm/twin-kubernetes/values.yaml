# The image of packaging/container/Dockerfile, in a registry that the cluster can reach. Required.
image: ""
imagePullSecrets: []

webhook:
  enabled: true
  # A Secret whose key client.yaml has twin's servers, their ca_certificate and an admitter's token.
  clientSecret: twin-webhook-client
  replicas: 2
  resources:
    requests: {cpu: 100m, memory: 128Mi}
  # Replaces the Service, for a controller outside the cluster, as in https://gate.example:8443.
  url: ""
  # Callers that may change a workload's count through /scale.
  scalers:
    - system:serviceaccount:kube-system:horizontal-pod-autoscaler
  # Callers that are never gated. Add KEDA's operator, Flagger, Argo Rollouts and an identity for emergencies.
  exemptUsers: []
  exemptGroups: []

# Updates the Deployments of namespaces with the label twin-gate=stage in stages.
stages:
  # The addresses of twin's relays. Without any, such a namespace is only enforced.
  relays: []
  # A Secret with ca.pem and identity.pem of an agent's certificate for all hosts.
  credentialsSecret: twin-agent-credentials

importer:
  enabled: false
  # A Secret as above, with an importer's token.
  clientSecret: twin-importer-client
  prometheus: ""
  every: 15m
  keep: 7d
  # Further flags of `twin fleet import`, such as --selector.
  extraArgs: []
  # A Secret that is mounted at /etc/twin/prometheus, for --http-config or --bearer-token-file.
  prometheusSecret: ""
  # The content of fleet.yaml.
  fleet: {}
  resources:
    requests: {cpu: 500m, memory: 1Gi}

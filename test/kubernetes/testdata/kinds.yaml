# Objects whose stored form differs from their manifest in as many ways as possible.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: store, namespace: shop, creationTimestamp: null}
spec:
  serviceName: store
  minReadySeconds: 0
  selector: {matchLabels: {app: store}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1024Mi}}}
  template:
    metadata: {labels: {app: store}, annotations: {}}
    spec:
      serviceAccountName: default
      automountServiceAccountToken: false
      hostNetwork: false
      tolerations: [{key: pool, operator: Exists, value: ""}]
      affinity: {}
      initContainers:
        - {name: prepare, image: "registry.example:5000/prepare", args: []}
      containers:
        - name: store
          image: store:latest
          securityContext: {allowPrivilegeEscalation: false}
          resources: {requests: {cpu: 0.5, memory: 1e9}, limits: {cpu: 2}}
          ports: [{containerPort: 80}, {containerPort: 53, protocol: UDP}]
          env:
            - {name: EMPTY, value: ""}
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: CORES, valueFrom: {resourceFieldRef: {resource: limits.cpu}}}
          livenessProbe: {grpc: {port: 80}, initialDelaySeconds: 0, timeoutSeconds: 0}
          readinessProbe: {httpGet: {port: 80}}
          startupProbe: {exec: {command: ["true"]}, periodSeconds: 10}
          lifecycle: {preStop: {httpGet: {port: 80}}}
          volumeMounts: [{name: data, mountPath: /data, readOnly: false}, {name: data, mountPath: /other}]
      volumes:
        - {name: config, configMap: {name: store, defaultMode: 0644}}
        - {name: key, secret: {secretName: store, defaultMode: 0400}}
        - {name: host, hostPath: {path: /var}}
        - {name: cache, emptyDir: {}}
        - {name: implicit}
        - {name: labels, downwardAPI: {items: [{path: labels, fieldRef: {fieldPath: metadata.labels}}]}}
        - {name: token, projected: {sources: [{serviceAccountToken: {path: token}}]}}
        - name: scratch
          ephemeral: {volumeClaimTemplate: {spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}}}
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: collector, namespace: shop}
spec:
  selector: {matchLabels: {app: collector}}
  template:
    metadata: {labels: {app: collector}}
    spec:
      hostNetwork: true
      serviceAccount: default
      containers: [{name: collector, image: "collector@sha256:0000000000000000000000000000000000000000000000000000000000000000", ports: [{containerPort: 9100}]}]
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: store, namespace: shop}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: store}
  maxReplicas: 4
  behavior: {scaleDown: {stabilizationWindowSeconds: 600}}
---
{apiVersion: v1, kind: ConfigMap, metadata: {name: store, namespace: shop}, data: {empty: "", type: RollingUpdate}, binaryData: {}}

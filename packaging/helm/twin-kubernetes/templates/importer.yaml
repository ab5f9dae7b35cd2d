{{- if .Values.importer.enabled }}
{{- $name := printf "%s-importer" .Release.Name }}
{{ include "twin.account" (dict "name" $name "namespace" .Release.Namespace) }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: {{ $name }}}
rules:
  - {apiGroups: [apps], resources: [deployments, statefulsets, daemonsets], verbs: [list]}
  - {apiGroups: [""], resources: [services, resourcequotas, limitranges], verbs: [list]}
  - {apiGroups: [autoscaling], resources: [horizontalpodautoscalers], verbs: [list]}
  - {apiGroups: [policy], resources: [poddisruptionbudgets], verbs: [list]}
  - {apiGroups: [networking.k8s.io], resources: [networkpolicies], verbs: [list]}
  - {apiGroups: [scheduling.k8s.io], resources: [priorityclasses], verbs: [list]}
  - {apiGroups: [argoproj.io], resources: [rollouts], verbs: [list]}
  - {apiGroups: [flagger.app], resources: [canaries], verbs: [list]}
  - {apiGroups: [keda.sh], resources: [scaledobjects], verbs: [list]}
  - {apiGroups: [autoscaling.k8s.io], resources: [verticalpodautoscalers], verbs: [list]}
  - {apiGroups: [networking.istio.io], resources: [destinationrules], verbs: [list]}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ $name }}, namespace: {{ .Release.Namespace }}}
data:
  fleet.yaml: {{ toYaml .Values.importer.fleet | quote }}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ $name }}, namespace: {{ .Release.Namespace }}}
spec:
  strategy: {type: Recreate}
  selector: {matchLabels: {app.kubernetes.io/name: {{ $name }}}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: {{ $name }}}
      annotations: {checksum/fleet: {{ toYaml .Values.importer.fleet | sha256sum | quote }}}
    spec:
      {{- include "twin.podSpec" . | nindent 6 }}
      serviceAccountName: {{ $name }}
      initContainers:
        - name: first-export
          {{- include "twin.container" . | nindent 10 }}
          command: [twin-kubernetes, export, --out=/manifests]
          volumeMounts: [{name: manifests, mountPath: /manifests}]
      containers:
        - name: importer
          {{- include "twin.container" . | nindent 10 }}
          command:
            - twin
            - fleet
            - import
            - --preset=kubernetes
            - --manifests=/manifests
            - --out=/fleet
            - {{ printf "--prometheus=%s" (required "importer.prometheus is required" .Values.importer.prometheus) | quote }}
            - --every={{ .Values.importer.every }}
            - --keep={{ .Values.importer.keep }}
          args: {{ toJson .Values.importer.extraArgs }}
          env: [{name: TWIN_CONFIG, value: /etc/twin/client/client.yaml}, {name: TMPDIR, value: /fleet}]
          resources: {{ toJson .Values.importer.resources }}
          volumeMounts:
            - {name: manifests, mountPath: /manifests, readOnly: true}
            - {name: fleet, mountPath: /fleet}
            - {name: config, mountPath: /fleet/fleet.yaml, subPath: fleet.yaml, readOnly: true}
            - {name: client, mountPath: /etc/twin/client, readOnly: true}
            {{- if .Values.importer.prometheusSecret }}
            - {name: prometheus, mountPath: /etc/twin/prometheus, readOnly: true}
            {{- end }}
        - name: export
          {{- include "twin.container" . | nindent 10 }}
          command: [twin-kubernetes, export, --out=/manifests, --every=5m]
          resources: {requests: {cpu: 10m, memory: 128Mi}}
          volumeMounts: [{name: manifests, mountPath: /manifests}]
      volumes:
        - {name: manifests, emptyDir: {}}
        - {name: fleet, emptyDir: {}}
        - {name: config, configMap: {name: {{ $name }}}}
        - {name: client, secret: {secretName: {{ .Values.importer.clientSecret | quote }}}}
        {{- with .Values.importer.prometheusSecret }}
        - {name: prometheus, secret: {secretName: {{ quote . }}}}
        {{- end }}
{{- end }}

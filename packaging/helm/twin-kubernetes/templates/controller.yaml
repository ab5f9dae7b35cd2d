{{- if .Values.webhook.enabled }}
{{- $name := printf "%s-webhook" .Release.Name }}
{{ include "twin.account" (dict "name" $name "namespace" .Release.Namespace) }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: {{ $name }}}
rules:
  - {apiGroups: [apps], resources: [deployments, statefulsets, daemonsets], verbs: [get, list, watch]}
  - {apiGroups: [apps], resources: [replicasets], verbs: [get]}
  - {apiGroups: [argoproj.io], resources: [rollouts], verbs: [get, list, watch]}
  - {apiGroups: [flagger.app], resources: [canaries], verbs: [get]}
  - {apiGroups: [""], resources: [configmaps], verbs: [get]}
  {{- if .Values.stages.relays }}
  - {apiGroups: [apps], resources: [deployments], verbs: [patch]}
  - {apiGroups: [apps], resources: [replicasets], verbs: [list, patch]}
  - {apiGroups: [""], resources: [pods], verbs: [list, watch, patch]}
  - {apiGroups: [""], resources: [namespaces], verbs: [get]}
  - {apiGroups: [metrics.k8s.io], resources: [pods], verbs: [list]}
  {{- end }}
{{- if not .Values.webhook.url }}
---
apiVersion: v1
kind: Service
metadata: {name: {{ $name }}, namespace: {{ .Release.Namespace }}}
spec:
  selector: {app.kubernetes.io/name: {{ $name }}}
  ports:
    - {name: webhook, port: 443, targetPort: webhook}
    - {name: http, port: 80, targetPort: http}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ $name }}, namespace: {{ .Release.Namespace }}}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app.kubernetes.io/name: {{ $name }}}}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ $name }}, namespace: {{ .Release.Namespace }}}
spec:
  replicas: {{ .Values.webhook.replicas }}
  selector: {matchLabels: {app.kubernetes.io/name: {{ $name }}}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: {{ $name }}}
    spec:
      {{- include "twin.podSpec" . | nindent 6 }}
      serviceAccountName: {{ $name }}
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {app.kubernetes.io/name: {{ $name }}}}}
      containers:
        - name: controller
          {{- include "twin.container" . | nindent 10 }}
          command: [twin-kubernetes, serve, --tls-cert=/etc/twin/tls/tls.crt, --tls-key=/etc/twin/tls/tls.key]
          {{- with .Values.stages.relays }}
          args: [{{ printf "--relays=%s" (join "," .) | quote }}, --credentials=/etc/twin/agent, --namespace={{ $.Release.Namespace }}]
          {{- end }}
          env: [{name: TWIN_CONFIG, value: /etc/twin/client/client.yaml}]
          ports: [{name: webhook, containerPort: 8443}, {name: http, containerPort: 8080}]
          readinessProbe: {httpGet: {path: /readyz, port: http}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /healthz, port: http}}
          # The API server still sends requests for a moment after the pod has left the Service.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          resources: {{ toJson .Values.webhook.resources }}
          volumeMounts:
            - {name: tls, mountPath: /etc/twin/tls, readOnly: true}
            - {name: client, mountPath: /etc/twin/client, readOnly: true}
            {{- if .Values.stages.relays }}
            - {name: agent, mountPath: /etc/twin/agent, readOnly: true}
            - {name: temporary, mountPath: /tmp}
            {{- end }}
      volumes:
        {{- if .Values.stages.relays }}
        - {name: agent, secret: {secretName: {{ .Values.stages.credentialsSecret | quote }}}}
        - {name: temporary, emptyDir: {}}
        {{- end }}
        - {name: tls, secret: {secretName: {{ $name }}-tls}}
        - {name: client, secret: {secretName: {{ .Values.webhook.clientSecret | quote }}}}
{{- end }}
{{- end }}

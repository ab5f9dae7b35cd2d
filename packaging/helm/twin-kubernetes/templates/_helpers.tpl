{{- define "twin.podSpec" -}}
{{- with .Values.imagePullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
{{- end }}

{{- define "twin.container" -}}
image: {{ required "image is required" .Values.image | quote }}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end }}

{{/* The ServiceAccount .name in .namespace, bound to the ClusterRole of that name. */}}
{{- define "twin.account" -}}
apiVersion: v1
kind: ServiceAccount
metadata: {name: {{ .name }}, namespace: {{ .namespace }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: {{ .name }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ .name }}}
subjects: [{kind: ServiceAccount, name: {{ .name }}, namespace: {{ .namespace }}}]
{{- end }}

{{/* The clientConfig of a webhook. The argument is a list of the root context, the data of the TLS Secret, and the path. */}}
{{- define "twin.clientConfig" -}}
{{- $root := first . }}
{{- $config := dict "caBundle" (index (index . 1) "ca.crt") }}
{{- if $root.Values.webhook.url }}
{{- $_ := set $config "url" (printf "%s/%s" (trimSuffix "/" $root.Values.webhook.url) (last .)) }}
{{- else }}
{{- $_ := set $config "service" (dict "name" (printf "%s-webhook" $root.Release.Name) "namespace" $root.Release.Namespace "path" (printf "/%s" (last .))) }}
{{- end }}
{{- toJson $config }}
{{- end }}

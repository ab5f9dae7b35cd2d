{{- if .Values.webhook.enabled }}
{{- $name := printf "%s-webhook" .Release.Name }}
{{- $tls := (lookup "v1" "Secret" .Release.Namespace (printf "%s-tls" $name)).data }}
{{- if not $tls }}
  {{- $host := printf "%s.%s.svc" $name .Release.Namespace }}
  {{- with .Values.webhook.url }}{{ $host = (urlParse .).hostname }}{{ end }}
  {{- $isAddress := regexMatch "^[0-9.]+$|:" $host }}
  {{- $authority := genCA $name 3650 }}
  {{- $certificate := genSignedCert $name (ternary (list $host) (list) $isAddress) (ternary (list) (list $host) $isAddress) 3650 $authority }}
  {{- $tls = dict "ca.crt" (b64enc $authority.Cert) "tls.crt" (b64enc $certificate.Cert) "tls.key" (b64enc $certificate.Key) }}
{{- end }}
{{- $exemptUsers := concat .Values.webhook.exemptUsers (list
  (printf "system:serviceaccount:%s:%s" .Release.Namespace $name)
  "system:kube-controller-manager"
  "system:serviceaccount:kube-system:generic-garbage-collector"
  "system:serviceaccount:kube-system:namespace-controller"
  "system:serviceaccount:kube-system:root-ca-cert-publisher") }}
apiVersion: v1
kind: Secret
metadata: {name: {{ $name }}-tls, namespace: {{ .Release.Namespace }}}
type: kubernetes.io/tls
data: {{ toJson $tls }}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingWebhookConfiguration
metadata: {name: {{ $name }}}
webhooks:
{{- $namedModes := empty .Values.stages.relays | ternary (list "audit") (list "audit" "stage") }}
{{- range $mode := prepend $namedModes "enforce" }}
  - name: {{ $mode }}.gate.twin.internal
    admissionReviewVersions: [v1]
    sideEffects: NoneOnDryRun
    timeoutSeconds: 10
    failurePolicy: {{ eq $mode "audit" | ternary "Ignore" "Fail" }}
    clientConfig: {{ include "twin.clientConfig" (list $ $tls $mode) }}
    namespaceSelector:
      matchExpressions:
        {{- if ne $mode "enforce" }}
        - {key: twin-gate, operator: In, values: [{{ $mode }}]}
        {{- else }}
        # A misspelled mode enforces.
        - {key: twin-gate, operator: Exists}
        - {key: twin-gate, operator: NotIn, values: {{ toJson $namedModes }}}
        {{- end }}
        - {key: kubernetes.io/metadata.name, operator: NotIn, values: [{{ $.Release.Namespace | quote }}]}
    # The API server evaluates these itself, so exempt callers also work while the webhook is down.
    matchConditions:
      - name: not-exempt
        expression: {{ printf "!(request.userInfo.username in %s) && !(has(request.userInfo.groups) && request.userInfo.groups.exists(group, group in %s))" (toJson $exemptUsers) (toJson $.Values.webhook.exemptGroups) | quote }}
      - name: not-an-autoscaler
        expression: {{ printf "!(has(request.subResource) && request.subResource == 'scale' && request.userInfo.username in %s)" (toJson $.Values.webhook.scalers) | quote }}
    rules:
      {{- range list
        (list "apps" "v1" (list "deployments" "deployments/scale" "statefulsets" "statefulsets/scale" "daemonsets"))
        (list "argoproj.io" "v1alpha1" (list "rollouts" "rollouts/scale"))
        (list "autoscaling" "v2" (list "horizontalpodautoscalers"))
        (list "" "v1" (list "configmaps")) }}
      - {apiGroups: [{{ index . 0 | quote }}], apiVersions: [{{ index . 1 }}], resources: {{ index . 2 | toJson }}, operations: [CREATE, UPDATE, DELETE]}
      {{- end }}
      - {apiGroups: [""], apiVersions: [v1], resources: [secrets], operations: [DELETE]}
{{- end }}
{{- if .Values.stages.relays }}
---
apiVersion: admissionregistration.k8s.io/v1
kind: MutatingWebhookConfiguration
metadata: {name: {{ $name }}}
webhooks:
  - name: pods.gate.twin.internal
    admissionReviewVersions: [v1]
    sideEffects: None
    timeoutSeconds: 3
    # Pods are replaced while the webhook is down. The policy in stages.yaml then refuses those that it would have held.
    failurePolicy: Ignore
    clientConfig: {{ include "twin.clientConfig" (list $ $tls "pods") }}
    namespaceSelector: {matchLabels: {twin-gate: stage}}
    objectSelector: {matchExpressions: [{key: pod-template-hash, operator: Exists}]}
    rules: [{apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [CREATE]}]
  # During an update, the controller sets the sizes of the ReplicaSets. While it is down, Kubernetes does.
  # A Deployment keeps its pod template if an edit changes only the spelling of that.
  {{- range list
    (list "replicasets" (list "CREATE" "UPDATE") "oldObject == null || object.spec.replicas != oldObject.spec.replicas")
    (list "deployments" (list "UPDATE") "object.spec.template != oldObject.spec.template") }}
  - name: {{ index . 0 }}.gate.twin.internal
    admissionReviewVersions: [v1]
    sideEffects: None
    timeoutSeconds: 3
    failurePolicy: Ignore
    clientConfig: {{ include "twin.clientConfig" (list $ $tls "pods") }}
    namespaceSelector: {matchLabels: {twin-gate: stage}}
    matchConditions:
      - {name: not-the-controller, expression: {{ printf "request.userInfo.username != 'system:serviceaccount:%s:%s'" $.Release.Namespace $name | quote }}}
      - {name: is-edited, expression: {{ index . 2 | quote }}}
    rules: [{apiGroups: [apps], apiVersions: [v1], resources: [{{ index . 0 }}], operations: {{ index . 1 | toJson }}}]
  {{- end }}
{{- end }}
{{- end }}

{{- if and .Values.webhook.enabled .Values.stages.relays }}
{{- $name := printf "%s-webhook" .Release.Name }}
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: {{ $name }}, namespace: {{ .Release.Namespace }}}
rules:
  - {apiGroups: [""], resources: [configmaps], verbs: [list, create, update, delete]}
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [get, create, update]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: {{ $name }}, namespace: {{ .Release.Namespace }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects: [{kind: ServiceAccount, name: {{ $name }}, namespace: {{ .Release.Namespace }}}]
---
# The API server evaluates this itself, once for the record of each update. So no pod starts without a permit while the controller is down.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: {{ .Release.Name }}-held-pods}
spec:
  paramKind: {apiVersion: v1, kind: ConfigMap}
  matchConstraints:
    namespaceSelector: {matchLabels: {twin-gate: stage}}
    objectSelector: {matchExpressions: [{key: pod-template-hash, operator: Exists}]}
    resourceRules: [{apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [CREATE]}]
  variables:
    - {name: hash, expression: "object.metadata.labels['pod-template-hash']"}
  validations:
    - message: twin is updating this Deployment in stages, and twin-kubernetes has not answered
      expression: >-
        params.data['namespace'] != request.namespace || variables.hash in params.data.free_hashes.split(',') ||
        !object.metadata.?ownerReferences.orValue([]).exists(owner, owner.kind == 'ReplicaSet' && owner.name == params.data.deployment + '-' + variables.hash) ||
        object.spec.?schedulingGates.orValue([]).exists(gate, gate.name == 'twin.internal/held')
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: {{ .Release.Name }}-held-pods}
spec:
  policyName: {{ .Release.Name }}-held-pods
  validationActions: [Deny]
  paramRef:
    namespace: {{ .Release.Namespace }}
    selector: {matchLabels: {twin.internal/holds-pods: "true"}}
    parameterNotFoundAction: Allow
{{- end }}

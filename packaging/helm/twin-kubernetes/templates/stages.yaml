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
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [CREATE]}
      - {apiGroups: [apps], apiVersions: [v1], resources: [replicasets], operations: [UPDATE]}
  variables:
    - {name: hash, expression: "object.metadata.labels['pod-template-hash']"}
    - name: scaleDown
      expression: >-
        int(oldObject.metadata.?annotations[?'deployment.kubernetes.io/desired-replicas'].orValue('0')) -
        int(object.metadata.?annotations[?'deployment.kubernetes.io/desired-replicas'].orValue('0'))
  validations:
    # The controller admits a template only once this has refused a dry run.
    - message: the record that twin.internal/probe names is in force
      expression: "object.metadata.?annotations[?'twin.internal/probe'].orValue('') != params.metadata.uid"
    # Without the controller, Kubernetes takes all pods beyond maxSurge from the largest ReplicaSet at any scaling, whether or not they are ready.
    - message: twin is updating this Deployment in stages, and this scaling would remove more pods than it asks for
      expression: >-
        request.operation != 'UPDATE' || params.data['namespace'] != request.namespace || object.metadata.name != params.data.deployment + '-' + variables.hash ||
        object.spec.replicas >= oldObject.spec.replicas || variables.scaleDown == 0 || oldObject.spec.replicas - object.spec.replicas <= variables.scaleDown
    - message: twin is updating this Deployment in stages, and twin-kubernetes has not answered
      expression: >-
        request.operation != 'CREATE' || params.data['namespace'] != request.namespace || variables.hash in params.data.free_hashes.split(',') ||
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
---
# This policy refuses nothing, and outlasts the release. Once no bound policy has ConfigMaps as parameters, the API server stops reading them
# until it restarts (kubernetes/kubernetes#130887), so the policy above would have no effect after a reinstallation.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: {{ .Release.Name }}-parameters, annotations: {helm.sh/resource-policy: keep}}
spec:
  paramKind: {apiVersion: v1, kind: ConfigMap}
  failurePolicy: Ignore
  matchConstraints:
    resourceRules: [{apiGroups: [twin.internal], apiVersions: [v1], resources: [none], operations: [CREATE]}]
  validations: [{expression: "true"}]
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: {{ .Release.Name }}-parameters, annotations: {helm.sh/resource-policy: keep}}
spec:
  policyName: {{ .Release.Name }}-parameters
  validationActions: [Audit]
  paramRef: {namespace: {{ .Release.Namespace }}, name: none, parameterNotFoundAction: Allow}
{{- end }}

package kubernetes

import (
	"fmt"
	"testing"
)

func formatDefinition(group, version, plural, kind string) string {
	return fmt.Sprintf(`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: %[3]s.%[1]s}, spec: {group: %[1]s, scope: Namespaced,
  names: {plural: %[3]s, kind: %[4]s}, versions: [{name: %[2]s, served: true, storage: true, schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}]}}`,
		group, version, plural, kind)
}

// checkSteps acts as both controllers: it writes their objects, and sends their requests.
func checkSteps(t *testing.T, i *installation) {
	const applyAsController = "kubectl apply " + asOnCall + "--filename - <<'END'\n---\n%s\nEND"
	for _, definition := range []string{formatDefinition("flagger.app", "v1beta1", "canaries", "Canary"), formatDefinition("argoproj.io", "v1alpha1", "rollouts", "Rollout")} {
		i.Run(fmt.Sprintf(applyAsController, definition))
	}
	waitUntilSucceeds(t, i.Repository, inShop+"get canaries,rollouts")
	askAs := func(endpoint, object string, texts ...string) {
		t.Helper()
		i.Run(fmt.Sprintf(applyAsController, object))
		i.Expect(0, `curl --silent --write-out 'status %{http_code}' --data '{"name": "cart", "namespace": "shop", "phase": "Progressing"}' http://`+i.httpAddress+endpoint, texts...)
	}
	askAsFlagger := func(analysis string, weight int, texts ...string) {
		t.Helper()
		askAs("/flagger", fmt.Sprintf(`{apiVersion: flagger.app/v1beta1, kind: Canary, metadata: {name: cart, namespace: shop},
  spec: {targetRef: {kind: Deployment, name: cart}, analysis: {%s}}, status: {canaryWeight: %d}}`, analysis, weight), texts...)
	}
	askAsArgo := func(stepIndex int, texts ...string) {
		t.Helper()
		askAs("/argo", fmt.Sprintf(`{apiVersion: argoproj.io/v1alpha1, kind: Rollout, metadata: {name: cart, namespace: shop}, status: {currentStepIndex: %d, stableRS: stable},
  spec: {workloadRef: {kind: Deployment, name: cart}, strategy: {canary: {steps: [{analysis: {}}, {setWeight: 10}, {analysis: {}}, {setWeight: 35}, {analysis: {}}]}}}}`, stepIndex), texts...)
	}
	const allowed, refused = `"allowed":true`, `"allowed":false`
	// These are the copies of the running version, with the names and the affinity that each controller gives them.
	const copyStable = inShop + `get deployment cart --output json | jq '{apiVersion, kind, metadata: {namespace: "shop"}, spec: (.spec | {replicas: 0, selector, template})} |
		.spec.selector.matchLabels.app = "copy" | .spec.template.metadata.labels.app = "copy" | %s' | kubectl create ` + asOnCall + "--filename -"
	i.Run(fmt.Sprintf(copyStable, `.metadata.name = "cart-primary" | .spec.template.spec.containers[0].envFrom[0].configMapRef.name += "-primary"`))
	i.Run(fmt.Sprintf(copyStable, `.kind = "ReplicaSet" | .metadata.name = "cart-stable" | .spec.template.metadata.labels.app = "stable" | .spec.selector.matchLabels.app = "stable" |
		.spec.template.spec.affinity.podAntiAffinity.requiredDuringSchedulingIgnoredDuringExecution =
		[{topologyKey: "kubernetes.io/hostname", labelSelector: {matchExpressions: [{key: "rollouts-pod-template-hash", operator: "In", values: ["earlier"]}]}}]`))
	i.Write("twin-review.yaml", "change: {rollout: [{budget: 1}, {budget: 25%}]}")
	i.Replace("deploy/cart.yaml", "cart:3", "cart:stepped")
	i.reviewEdit(0)
	i.Run(apply)
	askAsFlagger("stepWeight: 10, maxWeight: 50", 0, allowed, "status 200")
	askAsFlagger("stepWeight: 25, maxWeight: 50", 0, "from 0% to 25% exceeds the budget of 12.5%", "status 403")
	askAsFlagger("stepWeights: [12, 37, 80]", 12, allowed)
	askAsFlagger("stepWeights: [12, 37, 80]", 37, "from 37% to 80%")
	askAsFlagger("stepWeights: [12, 37, 80]", 80, allowed)
	askAsArgo(0, allowed)
	askAsArgo(4, refused, "from 35% to 100%", "status 200")
	i.Run("twin halt --all")
	askAsArgo(0, refused, "fleet-wide halt")
	askAsFlagger("stepWeight: 10, maxWeight: 50", 0, "fleet-wide halt", "status 403")
	i.Run("twin rollout resume --all; git rm --quiet twin-review.yaml; " + inShop + asOnCall + "set image deployment/cart-primary replicaset/cart-stable cart=cart:0")
	askAsArgo(0, refused, "no review leads from the stable version")
	askAsFlagger("stepWeight: 10, maxWeight: 50", 0, "no review leads from the stable version")
	i.Run(inShop + asOnCall + "delete deployment/cart-primary replicaset/cart-stable")
	i.Replace("deploy/cart.yaml", "cart:stepped", "cart:3")
	i.reviewEdit(0)
	i.Run(apply)
}

package manifest

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func parseYAMLObject(text string) *Object {
	return testsupport.RequireValue(ParseObject(convertToJSON(strings.Replace(text, "{name: cart}", "{name: cart, namespace: shop}", 1))))
}

func TestBindingIgnoresTheItemsOfOtherWriters(t *testing.T) {
	formatDeployment := func(names string) string {
		var variables []string
		for _, name := range names {
			variables = append(variables, "{name: "+string(name)+", value: v}")
		}
		return strings.Replace(reviewedDeployment, "envFrom:", "env: ["+strings.Join(variables, ", ")+"], envFrom:", 1)
	}
	fleet := newFleet(t, map[string]string{"cart": "shop"})
	for _, test := range []struct {
		base, head, before, after string
		expected                  bool
	}{
		{"A", "AB", "AX", "AXB", true}, {"A", "AB", "AX", "ABX", true}, {"", "A", "X", "XA", true}, {"A", "", "AX", "X", true},
		{"A", "AB", "AX", "BAX", false}, {"A", "AB", "AX", "AB", false}, {"A", "AB", "A", "ABX", false}, {"AC", "ACB", "AC", "CAB", false},
	} {
		_, bindings, err := ReviewObjects(convertToJSON(formatDeployment(test.base)), convertToJSON(formatDeployment(test.head)), nil, nil, fleet)
		testsupport.RequireNoError(t, err)
		if edit := CompareObjects(parseYAMLObject(formatDeployment(test.before)), parseYAMLObject(formatDeployment(test.after))); bindings[0].Covers(&edit, nil) != test.expected {
			t.Errorf("%+v gives the opposite", test)
		}
	}
}

func TestRolloutHasTheSpellingOfItsReplicaSets(t *testing.T) {
	rollout := strings.Replace(reviewedDeployment, "apps/v1, kind: Deployment", "argoproj.io/v1alpha1, kind: Rollout", 1)
	computeDigest := func(fields string) string {
		return parseYAMLObject(strings.Replace(rollout, "envFrom:", fields+", envFrom:", 1)).computePodDigest()
	}
	testsupport.AssertEqual(t, "the digest of the manifest", computeDigest(`resources: {limits: {cpu: 1000m, memory: 1024Mi}}, env: [{name: A, value: ""}]`),
		computeDigest(`resources: {limits: {cpu: "1", memory: 1Gi}}, env: [{name: A}]`))
}

func TestTargetOfACanaryMayGetTheCountOfItsManifest(t *testing.T) {
	const canary = "{apiVersion: flagger.app/v1beta1, kind: Canary, metadata: {name: cart}, spec: {targetRef: {apiVersion: apps/v1, kind: Deployment, name: cart}}}"
	head := strings.Replace(reviewedDeployment, "cart:1", "cart:2", 1)
	edit := CompareObjects(parseYAMLObject(strings.Replace(reviewedDeployment, "replicas: 4", "replicas: 0", 1)), parseYAMLObject(head))
	for service, expected := range map[string]bool{"cart-primary": true, "cart": false} {
		_, bindings, err := ReviewObjects(convertToJSON(reviewedDeployment, canary), convertToJSON(head, canary), nil, nil, newFleet(t, map[string]string{service: "shop"}))
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, "the edit is covered if the recording has "+service, bindings[0].Covers(&edit, nil), expected)
	}
}

func TestReviewWithAnEnvelopeMergesTheChangeOfOtherFiles(t *testing.T) {
	fields := map[string]json.RawMessage{"envelope": json.RawMessage(`{"cpu_cost": 1.1}`)}
	other := testsupport.RequireValue(MergeChanges(fields, new(testsupport.RequireValue(spec.ParseChange("", []byte("{services: [web], set: {a: 1}}"))))))
	head := strings.Replace(reviewedDeployment, "cart:1", "cart:2", 1)
	_, _, err := ReviewObjects(convertToJSON(reviewedDeployment), convertToJSON(head), fields, other, newFleet(t, map[string]string{"cart": "shop"}))
	testsupport.RequireNoError(t, err)
}

package manifest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"

	corev1 "k8s.io/api/core/v1"
	kubernetesjson "k8s.io/apimachinery/pkg/util/json"
)

// measuredPathPattern matches the fields from which a built-in key is computed.
var measuredPathPattern = regexp.MustCompile(`\.((r|minR|maxR)eplicas|(limits|requests)\.(cpu|memory)|terminationGracePeriodSeconds|` +
	`(liveness|startup)Probe\.\w+(Seconds|Threshold)|stabilizationWindowSeconds|averageUtilization|targetCPUUtilizationPercentage)$`)

// hugeExponentPattern matches a JSON member such as 1e-2000000000, which the parser of quantities would compute digit by digit.
var hugeExponentPattern = regexp.MustCompile(`([^\\]":)("\s*[-+\d.]*[eE][-+]?\d{4,}\s*"|[-\d.]+[eE][-+]?\d{4,})`)

// decodeSpec returns the spec of an object as a type of Kubernetes' API. It skips an invalid field, such as a
// placeholder for a port, unless measuredPathPattern matches it.
func decodeSpec[T any](source object) (decoded T, err error) {
	isValid := func(tree any) bool { return decodeTree(tree, new(T)) == nil }
	valid := removeInvalidFields("spec", source.tree["spec"], isValid, func(path string, value any) {
		if measuredPathPattern.MatchString(path) {
			err = cmp.Or(err, fmt.Errorf("%s is %.40q; expected an integer, or for a resource a quantity such as 500m or 2Gi", path, formatScalar(value)))
		}
	})
	err = cmp.Or(err, decodeTree(valid, &decoded))
	return decoded, err
}

// DecodeObjects returns the objects of a kind that the manifests have in the workload's namespace or in none.
func DecodeObjects[T any](w *Workload, kind string) ([]T, error) {
	var decoded []T
	for _, source := range w.listNeighbors(kind) {
		decoded = append(decoded, *new(T))
		if err := decodeTree(source.tree, &decoded[len(decoded)-1]); err != nil {
			return nil, source.wrapError(err)
		}
	}
	return decoded, nil
}

func decodeTree(tree, target any) error {
	encoded, _ := json.Marshal(tree) // A parsed document always encodes.
	return kubernetesjson.Unmarshal(hugeExponentPattern.ReplaceAll(encoded, []byte(`$1"out of range"`)), target)
}

// removeInvalidFields returns tree without the fields that isValid refuses, and reports each. The decoder stops at its
// first error, and gives no path for a quantity's.
func removeInvalidFields(path string, tree any, isValid func(tree any) bool, report func(path string, value any)) any {
	if isValid(tree) {
		return tree
	}
	if members := maps.Clone(getMember[map[string]any](tree)); members != nil && isValid(map[string]any{}) {
		for _, name := range slices.Sorted(maps.Keys(members)) {
			members[name] = removeInvalidFields(path+"."+name, members[name], func(member any) bool { return isValid(map[string]any{name: member}) }, report)
		}
		return members
	}
	if items := slices.Clone(getMember[[]any](tree)); items != nil && isValid([]any{}) {
		for index, item := range items {
			items[index] = removeInvalidFields(fmt.Sprintf("%s[%d]", path, index), item, func(item any) bool { return isValid([]any{item}) }, report)
		}
		return items
	}
	report(path, tree)
	return nil
}

// getQuantity returns cores or bytes, or 0 if resources lacks name.
func getQuantity(resources corev1.ResourceList, name corev1.ResourceName) float64 {
	const maxExactQuantity = 1e15 // MilliValue overflows above 9e15.
	quantity := resources[name]
	if approximate := quantity.AsApproximateFloat64(); approximate > maxExactQuantity {
		return approximate
	}
	return float64(quantity.MilliValue()) / 1000
}

// getOrDefault returns the value of an optional field.
func getOrDefault[T any](value *T, defaultValue T) T { return *cmp.Or(value, &defaultValue) }

package spec

import (
	"slices"
	"strings"
)

// pointerToKey turns a JSON pointer into its dotted key, with a leading dot.
var pointerToKey = strings.NewReplacer("/", ".", "~1", "/", "~0", "~")

// FindOrderReference returns the reference with which a server has replaced the secret entries of a Change.Order, if names is that entry's list.
func FindOrderReference(names []string) (reference Value, found bool) {
	if len(names) != 1 || !referencePattern.MatchString(names[0]) {
		return "", false
	}
	return Value(names[0]), true
}

// SplitOrder divides change.Order. secret has the entries of the mappings within a secret value, and public all others, including references.
func (f *FleetConfig) SplitOrder(change *Change) (public, secret map[string][]string) {
	if len(change.Order) == 0 {
		return change.Order, nil
	}
	isSecretKey := map[string]bool{}
	for _, edit := range change.Edits {
		for key, value := range edit.Set {
			if f.IsSecretValue(key, value) {
				isSecretKey[strings.TrimPrefix(key, escapePrefix)] = true
			}
		}
	}
	public, secret = map[string][]string{}, map[string][]string{}
	for pointer, names := range change.Order {
		key := strings.TrimPrefix(pointerToKey.Replace(pointer), ".")
		_, isReference := FindOrderReference(names)
		if !isReference && key != "" && (f.IsSecret(key) || slices.ContainsFunc(listKeyAndParents(key), func(name string) bool { return isSecretKey[name] })) {
			secret[pointer] = names
		} else {
			public[pointer] = names
		}
	}
	return public, secret
}

package spec

import (
	"cmp"
	"slices"
	"strings"
)

const escapePrefix = "."

// EscapeKey returns the application key for a config file's top-level member that has the name of a built-in key.
func EscapeKey(name string) string { return escapePrefix + name }

// UnescapeKey is the inverse of EscapeKey. isEscaped is false for any other key.
func UnescapeKey(key string) (name string, isEscaped bool) {
	name, hasPrefix := strings.CutPrefix(key, escapePrefix)
	return name, hasPrefix && !strings.Contains(name, ".") && keysByName[normalizeName(name)] != nil
}

// CheckEscapedKeys refuses a change that would give a service both a built-in key and its escaped form, which are one
// member of the hosts' files. It is for submissions only, as CheckNewChange is.
func (v *ChangeValidator) CheckEscapedKeys(c *Change) error {
	source, services := cmp.Or(c.source, &changeSource{}), c.Services.Names
	if c.Services.IsAll() {
		services = v.services.names
	}
	for _, key := range c.ListKeys() {
		name := strings.TrimPrefix(key, escapePrefix)
		if _, isDeclared := v.fleet.Keys[EscapeKey(name)]; !isDeclared || keysByName[name] == nil {
			continue
		}
		for _, service := range services {
			for _, zone := range append(c.ListZones(service), "") {
				if cause := v.findEscapeConflict(c.GetEdit(service, zone), name, service, zone); cause != "" {
					return Errorf(source.file, source.keyLines[key], "%s and %s are one member of a config file, and service %q %s",
						name, EscapeKey(name), service, cause)
				}
			}
		}
	}
	return nil
}

// findEscapeConflict returns why a service cannot have edit, given its use of the built-in key name and of the escaped one.
func (v *ChangeValidator) findEscapeConflict(edit Edit, name, service, zone string) (cause string) {
	escaped := EscapeKey(name)
	hasKey := func(key string, edits ...Edit) bool {
		return slices.ContainsFunc(edits, func(edit Edit) bool { return slices.Contains(edit.ListKeys(), key) })
	}
	var pushed []Edit
	if v.ListPushedEdits != nil {
		pushed = v.ListPushedEdits(service, zone)
	}
	hasOwnKey := hasKey(escaped, pushed...) || hasKey(escaped, Edit{Set: v.fleet.Services[service]}, Edit{Set: v.fleet.Defaults})
	value, isSet := edit.Set[escaped]
	switch {
	case hasKey(name, edit) && (hasOwnKey || hasKey(escaped, edit)):
		return "has the application's own key there; edit only " + escaped
	case hasOwnKey || !hasKey(escaped, edit):
	case hasKey(name, pushed...):
		return "has a pushed value of the built-in key there; revert its rollout first"
	case isSet && IsValidValue(name, value):
		return "would get a value of the built-in key; edit " + name + ", or state the current value of " + escaped + " in fleet.yaml"
	}
	return ""
}

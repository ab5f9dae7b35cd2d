package report

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// elidedValuePattern matches the placeholder that a verdict has for a long value.
var elidedValuePattern = regexp.MustCompile(`^\(\d+ bytes\)$`)

func hasElidedValue(edit verdict.KeyEdit) bool {
	return elidedValuePattern.MatchString(string(edit.Old)) || elidedValuePattern.MatchString(string(edit.New))
}

// HasAllEdits reports whether assessment has every edit of its change, with complete values.
func HasAllEdits(assessment verdict.Assessment) bool {
	return len(assessment.Edits) >= assessment.EditCount && !slices.ContainsFunc(assessment.Edits, hasElidedValue)
}

// SortEdits returns a copy of edits in which those of opaque keys follow all others.
func SortEdits(fleet *spec.FleetConfig, edits []verdict.KeyEdit) []verdict.KeyEdit {
	var modelled, opaque []verdict.KeyEdit
	for _, edit := range edits {
		if edit.Service != "" && fleet.IsOpaque(edit.Key) {
			opaque = append(opaque, edit)
		} else {
			modelled = append(modelled, edit)
		}
	}
	return append(modelled, opaque...)
}

// isUnchanged is false for equal placeholders, which can stand for different values.
func isUnchanged(edit verdict.KeyEdit) bool {
	return edit.Old == edit.New && edit.New != "" && edit.New != spec.RedactedValue && !hasElidedValue(edit)
}

// formatEditedServices names each service, unless their names would hide the edit itself.
func formatEditedServices(names []string) string {
	const maxNameCount = 30
	if len(names) <= maxNameCount {
		return joinNames(names)
	}
	return formatNames(names)
}

// ListEdits describes the change's keys with their old and new values. The keys that keep their value everywhere share the last line.
func ListEdits(assessment verdict.Assessment) []string {
	isKeyChanged := map[string]bool{}
	for _, edit := range assessment.Edits {
		isKeyChanged[edit.Key] = isKeyChanged[edit.Key] || !isUnchanged(edit)
	}
	var changed []verdict.KeyEdit
	var unchangedKeys []string
	for _, edit := range assessment.Edits {
		serviceWide := edit
		if serviceWide.Zone = ""; edit.Zone != "" && slices.Contains(assessment.Edits, serviceWide) {
			continue
		}
		if isKeyChanged[edit.Key] {
			changed = append(changed, edit)
		} else {
			unchangedKeys = append(unchangedKeys, edit.Key)
		}
	}
	lines := groupByService(changed, formatEditedServices, func(edit verdict.KeyEdit) (service, text string) {
		text = fmt.Sprintf("%s %s -> %s", edit.Key, cmp.Or(edit.Old, "(not stated)"), cmp.Or(edit.New, "(unset)"))
		if edit.Zone != "" {
			text += " in zone " + edit.Zone
		}
		return cmp.Or(edit.Service, "all services"), text
	})
	if omittedCount := assessment.EditCount - len(assessment.Edits); omittedCount > 0 {
		lines = append(lines, fmt.Sprintf("edits that are not listed: %d", omittedCount))
	}
	if slices.Sort(unchangedKeys); len(unchangedKeys) > 0 {
		lines = append(lines, "unchanged: "+strings.Join(slices.Compact(unchangedKeys), ", "))
	}
	return lines
}

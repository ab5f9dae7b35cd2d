package render

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"io"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// This file finds the objects that a chart has only on a cluster with a certain API, or only in an upgrade.

const (
	upgradeFlag = "--is-upgrade"
	apiFlag     = "--api-versions="
	// maxArchiveBytes is above the size of the largest packaged dependency that Helm loads.
	maxArchiveBytes = 128 << 20
)

var (
	operationPattern = regexp.MustCompile(`Release\.Is(Upgrade|Install)`)
	// apiConditionPattern's group is the API version that a template asks for. It is empty if that is computed.
	apiConditionPattern = regexp.MustCompile(`\.APIVersions\b(?:\.Has\s+"([^"]+)")?`)
	// apiVersionPattern matches the version of an API group that a cluster may lack, with or without a kind.
	apiVersionPattern = regexp.MustCompile(`\b([a-z][a-z0-9-]*\.)+[a-z]+/v\d+((alpha|beta)\d+)?(/[A-Z]\w+)?\b`)
)

// listConditionFlags returns the sorted flags of `helm template` that satisfy the conditions in a chart and its dependencies.
// If a template computes the API that it asks for, every API version that the chart names counts.
func (t *tree) listConditionFlags(chart source) (flags []string) {
	var texts []string
	isComputed := false
	for _, path := range slices.Concat(t.listFiles(filepath.Join(chart.Path, "templates")), t.listFiles(filepath.Join(chart.Path, "charts"))) {
		text := t.readText(path)
		if archive, err := gzip.NewReader(strings.NewReader(text)); err == nil {
			data, _ := io.ReadAll(io.LimitReader(archive, maxArchiveBytes)) // Helm has read the archive.
			text = string(data)
		}
		if texts = append(texts, text); operationPattern.MatchString(text) {
			flags = append(flags, upgradeFlag)
		}
		for _, match := range apiConditionPattern.FindAllStringSubmatch(text, -1) {
			if isComputed = isComputed || match[1] == ""; match[1] != "" {
				flags = append(flags, apiFlag+match[1])
			}
		}
	}
	if isComputed {
		for _, path := range append([]string{filepath.Join(chart.Path, "values.yaml")}, chart.Values...) {
			texts = append(texts, t.readText(path))
		}
		for _, version := range apiVersionPattern.FindAllString(strings.Join(texts, "\n"), -1) {
			flags = append(flags, apiFlag+version)
		}
	}
	slices.Sort(flags)
	return slices.Compact(flags)
}

// renderConditions renders a chart with as many of flags as it accepts. It may refuse an upgrade without a cluster, or an API for which
// its values are incomplete, and that must not hide the objects of the other conditions. The result is empty if it accepts none.
func (t *tree) renderConditions(ctx context.Context, chart source, flags []string) (objects string) {
	if len(flags) > 1 {
		if objects, err := t.renderChart(ctx, chart, flags...); err == nil {
			return objects
		}
	}
	var accepted []string
	for _, flag := range flags {
		if rendered, err := t.renderChart(ctx, chart, append(accepted, flag)...); err == nil {
			objects, accepted = rendered, append(accepted, flag)
		}
	}
	return objects
}

// mergeObjects returns the objects, followed by those that the chart has only if its conditions hold.
func (o output) mergeObjects() string {
	if o.conditional == "" {
		return o.objects
	}
	versions, merged := indexObjects(o.objects), []string{o.objects}
	for line := range strings.Lines(o.conditional) {
		if versions[readIdentity(line)] == "" {
			merged = append(merged, line)
		}
	}
	return strings.Join(merged, "")
}

// listConditionalFields returns the fields that mergeObjects omits: those that an object has, or lacks, only if the conditions hold.
func (o output) listConditionalFields() map[field]bool {
	fields, versions := map[field]bool{}, indexObjects(o.objects)
	for line := range strings.Lines(o.conditional) {
		if plain := versions[readIdentity(line)]; plain != "" {
			plainFields, conditionalFields := listFields(plain), listFields(line)
			for _, current := range listDifferences(plainFields, conditionalFields) {
				fields[current] = conditionalFields[current]
			}
		}
	}
	return fields
}

func indexObjects(objects string) map[objectIdentity]string {
	versions := map[objectIdentity]string{}
	for line := range strings.Lines(objects) {
		versions[readIdentity(line)] = line
	}
	return versions
}

// objectIdentity omits the API version, which a condition may select.
type objectIdentity struct {
	Kind     string
	Metadata struct{ Namespace, Name string }
}

func readIdentity(document string) (identity objectIdentity) {
	_ = json.Unmarshal([]byte(document), &identity) // The diff reports a field of another type.
	return identity
}

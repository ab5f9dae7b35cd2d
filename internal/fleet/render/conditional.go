package render

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// This file finds the objects that a chart has only on a cluster with a certain API, or only in an upgrade.

const (
	upgradeFlag = "--is-upgrade"
	// maxArchiveBytes bounds the text that is read of a packaged dependency.
	maxArchiveBytes = 64 << 20
)

// conditionPattern's group is the API version that a template asks for. It is empty for a test of the release's operation.
var conditionPattern = regexp.MustCompile(`APIVersions\.Has\s+"([^"]+)"|Release\.Is(?:Upgrade|Install)`)

// listConditionFlags returns the sorted flags of `helm template` that satisfy the conditions in a chart and its dependencies.
func (t *tree) listConditionFlags(chart string) (flags []string) {
	resolved, _ := filepath.EvalSymlinks(t.locate(chart)) // Helm has read the chart.
	for _, directory := range []string{"templates", "charts"} {
		_ = filepath.WalkDir(filepath.Join(resolved, directory), func(path string, _ fs.DirEntry, _ error) error {
			text, _ := os.ReadFile(path) // A directory has no text.
			if archive, err := gzip.NewReader(bytes.NewReader(text)); err == nil {
				text, _ = io.ReadAll(io.LimitReader(archive, maxArchiveBytes))
			}
			for _, match := range conditionPattern.FindAllSubmatch(text, -1) {
				if len(match[1]) == 0 {
					flags = append(flags, upgradeFlag)
				} else {
					flags = append(flags, "--api-versions="+string(match[1]))
				}
			}
			return nil
		})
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

// addConditionalObjects returns objects, followed by those that the chart has only if its conditions hold.
func (t *tree) addConditionalObjects(ctx context.Context, chart source, objects string) (string, error) {
	conditional := t.renderConditions(ctx, chart, t.listConditionFlags(chart.Path))
	isRendered := map[objectIdentity]bool{}
	for line := range strings.Lines(objects) {
		isRendered[readIdentity(line)] = true
	}
	var output strings.Builder
	output.WriteString(objects)
	for line := range strings.Lines(conditional) {
		if !isRendered[readIdentity(line)] {
			output.WriteString(line)
		}
	}
	return output.String(), ctx.Err()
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

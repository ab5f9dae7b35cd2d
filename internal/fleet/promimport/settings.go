package promimport

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// settingsByService holds the imported settings of each service.
type settingsByService map[string]spec.Settings

// addSettings overrides the values that a service has for the same keys.
func (s settingsByService) addSettings(service string, settings spec.Settings) {
	if s[service] == nil {
		s[service] = spec.Settings{}
	}
	maps.Copy(s[service], settings)
}

// writeSettings writes imported.yaml, or removes it if there are no settings: only imports own that file.
func (r *recording) writeSettings(directory string) error {
	path := filepath.Join(directory, snapshot.ImportedFileName)
	if len(r.settings) == 0 {
		return snapshot.RemoveFile(path)
	}
	return snapshot.WriteFile(path, func(output io.Writer) error {
		if _, err := io.WriteString(output, "# Every `twin fleet import` replaces this file. Override its values in fleet.yaml.\n"); err != nil {
			return err
		}
		return spec.WriteYAML(output, spec.FleetConfig{Defaults: r.defaults, Services: r.settings})
	})
}

// fetchSetting evaluates an entry of the form KEY=PROMQL at the end of the window.
func (r *recording) fetchSetting(ctx context.Context, entry string) error {
	key, expression, _ := strings.Cut(entry, "=")
	key = strings.TrimSpace(key)
	if key == "" || expression == "" || strings.ContainsAny(key, "{(") {
		return spec.Errorf("", 0, "--setting %.80q is not of the form KEY=PROMQL", entry)
	}
	if err := new(spec.FleetConfig).CheckKey(key); err != nil {
		return spec.Errorf("", 0, "--setting: %v", err)
	}
	flag := "--setting " + key
	vector, err := r.server.fetchVector(ctx, flag, expression)
	if err != nil {
		return err
	}
	values := map[string]spec.Value{}
	for _, sample := range vector {
		index, found := r.findService(sample.Metric)
		if !found || math.IsNaN(float64(sample.Value)) || math.IsInf(float64(sample.Value), 0) {
			continue
		}
		service := r.fleet.Services[index].Name
		value, err := spec.ConvertMeasurement(key, float64(sample.Value))
		if err != nil {
			return spec.Errorf("", 0, "%s: service %q: %v", flag, service, err)
		}
		if other, isDuplicate := values[service]; isDuplicate && other != value {
			return spec.Errorf("", 0, "%s: service %q has several values; aggregate them by the service label", flag, service)
		}
		values[service] = value
	}
	if len(values) < len(r.fleet.Services) {
		if err := r.addEarlierValues(ctx, flag, key, expression, values); err != nil {
			return err
		}
	}
	for service, value := range values {
		r.settings.addSettings(service, spec.Settings{key: value})
	}
	if len(values) == 0 {
		return r.describeMissingServices(flag)
	}
	return nil
}

// addEarlierValues gives the services that values lacks their last valid value in the window, because a failed scrape ends a series.
func (r *recording) addEarlierValues(ctx context.Context, flag, key, expression string, values map[string]spec.Value) error {
	lastSamples := map[string]int{}
	addSeries := func(stream *model.SampleStream) error {
		index, found := r.findService(stream.Metric)
		if !found {
			return nil
		}
		service := r.fleet.Services[index].Name
		for sample, number := range r.server.listFiniteValues(stream) {
			value, err := spec.ConvertMeasurement(key, number)
			lastSample, isEarlier := lastSamples[service]
			if err == nil && (values[service] == "" || isEarlier && cmp.Or(sample-lastSample, cmp.Compare(value, values[service])) > 0) {
				values[service], lastSamples[service] = value, sample
			}
		}
		return nil
	}
	err := r.server.fetchRange(ctx, &rangeQuery{flag: flag, expression: expression, isCoarse: true, addSeries: addSeries}, nil)
	r.server.warnAboutNames("services that have an earlier value of "+flag+", because it has none at the end", slices.Collect(maps.Keys(lastSamples)))
	if _, isRejected := errors.AsType[*spec.InputError](err); isRejected {
		r.server.addWarning("the query is valid only at the end of the window, so no service gets an earlier value: " + err.Error())
		return nil
	}
	return err
}

package promimport

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/api/spec"
)

// findStolenCPU marks the services with a host that lost over a tenth of its time to its hypervisor for 15 minutes. That
// time is no use of its processes, but they cannot have it either.
func (r *recording) findStolenCPU(ctx context.Context) error {
	const expression, minSampleCount = `avg without (cpu) (irate(node_cpu_seconds_total{mode="steal",$selector}[5m])) > 0.1`, 3
	isAffected := map[string]bool{}
	addSeries := func(stream *model.SampleStream) error {
		source := r.hosts.byLabel[stream.Metric[model.LabelName(r.server.options.HostLabel)]]
		if source != nil && stream.Metric["mode"] == "steal" && len(stream.Values) >= minSampleCount {
			isAffected[source.name] = true
		}
		return nil
	}
	query := &rangeQuery{flag: "--cpu-query", expression: expression, isCoarse: true, addSeries: addSeries}
	err := r.server.fetchRange(ctx, query, slices.Sorted(maps.Keys(r.hosts.byLabel)))
	for _, service := range r.fleet.Services {
		for _, slot := range service.Slots {
			if isAffected[slot.Name] || isAffected[slot.Name+nodeExporterPortSuffix] {
				r.addUnmodelled(service.Name, spec.UnmodelledCPUKey, "steal time takes over a tenth of a host's CPU")
			}
		}
	}
	return err
}

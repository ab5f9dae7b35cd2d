package promimport

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

// findStolenCPU marks the services with a host that lost over a tenth of its time to its hypervisor for 15 minutes. That
// time is no use of its processes, but they cannot have it either.
func (r *recording) findStolenCPU(ctx context.Context) error {
	const expression, minSampleCount = `avg without (cpu) (irate(node_cpu_seconds_total{mode="steal",$selector}[5m])) > 0.1`, 3
	hosts, isAffected := telemetry.NewHostIndex(r.fleet.ListHostNames()), map[int32]bool{}
	addSeries := func(stream *model.SampleStream) error {
		hostLabel := stream.Metric[model.LabelName(r.server.options.HostLabel)]
		if source := cmp.Or(r.hosts.byLabel[hostLabel], r.hosts.byLabel[hostLabel+nodeExporterPortSuffix]); source != nil &&
			stream.Metric["mode"] == "steal" && len(stream.Values) >= minSampleCount {
			if index, isListed := hosts.FindHost([]byte(source.name)); isListed {
				isAffected[index] = true
			}
		}
		return nil
	}
	query := &rangeQuery{flag: "--cpu-query", expression: expression, isCoarse: true, addSeries: addSeries}
	err := r.server.fetchRange(ctx, query, slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(r.hosts.mergedLabels), maps.Keys(r.hosts.byLabel)))))
	for _, service := range r.fleet.Services {
		for _, slot := range service.Slots {
			if index, _ := hosts.FindHost([]byte(slot.Name)); isAffected[index] {
				r.addUnmodelled(service.Name, spec.UnmodelledCPUKey, "steal time takes over a tenth of a host's CPU")
			}
		}
	}
	return err
}

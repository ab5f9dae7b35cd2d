package promimport

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/csvtable"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

const (
	nodeExporterPortSuffix = ":9100"
	defaultZone            = "default"
	maxSparePercent        = 1000
)

// topologyLabels names the label of each column of hosts.csv; a name is empty if no host has one.
type topologyLabels struct{ service, zone, rack, region model.LabelName }

// resolveTopology merges each host's series, selects the hosts whose telemetry is written, and
// returns the fleet without telemetry.
func (t *hostTable) resolveTopology() (*snapshot.Fleet, error) {
	options := t.server.options
	labels := topologyLabels{
		t.findLabel(options.ServiceLabels), t.findLabel(options.ZoneLabels), t.findLabel(options.RackLabels), t.findLabel(options.RegionLabels),
	}
	var rows []snapshot.HostRow
	var movedHosts, hostsWithoutUp, returnedHosts []string
	isMonitored, machinesByService := t.listMonitoredSamples(), map[string][]*host{}
	for _, hostLabel := range slices.Sorted(maps.Keys(t.byLabel)) {
		source := t.byLabel[hostLabel]
		if err := source.checkOneLocation(labels, t.server.countLookbackSamples()); err != nil {
			return nil, spec.Errorf("", 0, "--cpu-query: host %q: %v", hostLabel, err)
		}
		current, hasMoved := source.mergeSeries(labels.service)
		row, err := labels.createRow(hostLabel, current)
		if err != nil {
			return nil, spec.Errorf("", 0, "--cpu-query: series %.300s: %v", current.String(), err)
		}
		source.name, row.Capacity = row.Host, cmp.Or(source.capacity, spec.One)
		if hasMoved {
			movedHosts = append(movedHosts, row.Host)
		}
		if source.up == nil && options.UpQuery != "" {
			hostsWithoutUp = append(hostsWithoutUp, row.Host)
		}
		rows, t.included = append(rows, row), append(t.included, source)
		if source.podID != "" { // A pod has one lifetime.
			continue
		}
		machinesByService[row.Service] = append(machinesByService[row.Service], source)
		for index, sample := range source.findReturns(isMonitored, t.server.countLookbackSamples()) {
			returnedHosts, row.Host = append(returnedHosts, source.name), formatPredecessorName(source.name, index)
			if !options.KeepHosts && row.Service != "" {
				rows, t.included = append(rows, row), append(t.included, source.splitPredecessor(row.Host, sample))
			}
		}
	}
	for _, machines := range machinesByService {
		t.discardScaleDowns(machines, isMonitored)
	}
	t.server.warnAboutNames("hosts with several services, recorded only for the latest", movedHosts)
	t.server.warnAboutNames("hosts recorded as always up because they have no series of --up-query", hostsWithoutUp)
	if options.KeepHosts {
		t.server.warnAboutNames("hosts that were removed and added again, but are members throughout because of --keep-hosts", returnedHosts)
		return t.readExistingHosts()
	}
	t.server.warnAboutNames("hosts recorded as removed and added again, because they had no series of --up-query in between", returnedHosts)
	if labels.service == "" {
		return nil, spec.Errorf("", 0, "no series of --cpu-query has a label named %s; set --service-label, or write %s and pass --keep-hosts",
			strings.Join(options.ServiceLabels, " or "), snapshot.HostsFileName)
	}
	return t.buildFleet(rows, labels)
}

// findLabel returns the first of candidates that any CPU series has.
func (t *hostTable) findLabel(candidates []string) model.LabelName {
	for _, candidate := range candidates {
		for _, source := range t.byLabel {
			for _, series := range source.series {
				if series.labels[model.LabelName(candidate)] != "" {
					return model.LabelName(candidate)
				}
			}
		}
	}
	return ""
}

// mergeSeries sets cpu to the maximum over the series of the host's latest service, and returns the
// latest labels. hasMoved reports that series of another service were dropped.
func (h *host) mergeSeries(serviceLabel model.LabelName) (labels model.Metric, hasMoved bool) {
	// A range function ignores staleness, so a replaced series can also reach the end of the window.
	latest := slices.MaxFunc(slices.Collect(maps.Values(h.series)), func(a, b *cpuSeries) int {
		return cmp.Or(cmp.Compare(a.lastSample, b.lastSample), cmp.Compare(a.firstSample, b.firstSample), cmp.Compare(a.labels.String(), b.labels.String()))
	})
	h.cpu = latest.values
	for _, series := range h.series {
		if series.labels[serviceLabel] != latest.labels[serviceLabel] {
			hasMoved = true
			continue
		}
		for sample, value := range series.values {
			h.cpu[sample] = max(h.cpu[sample], value)
		}
	}
	if !h.hasBooted {
		h.discardBoot(0)
	}
	return latest.labels, hasMoved
}

func (l topologyLabels) createRow(hostLabel model.LabelValue, labels model.Metric) (snapshot.HostRow, error) {
	var joined error
	parseName := func(column string, value model.LabelValue) string {
		name, err := csvtable.ParseName(column, []byte(strings.TrimSpace(string(value))))
		joined = errors.Join(joined, err)
		return name
	}
	row := snapshot.HostRow{
		Host:    strings.TrimSuffix(parseName("host", hostLabel), nodeExporterPortSuffix),
		Service: parseName("service", labels[l.service]), Zone: parseName("zone", labels[l.zone]),
		Rack: parseName("rack", labels[l.rack]), Region: parseName("region", labels[l.region]),
	}
	return row, joined
}

func (t *hostTable) buildFleet(rows []snapshot.HostRow, labels topologyLabels) (*snapshot.Fleet, error) {
	inventory := snapshot.NewInventory()
	var spares, zonelessHosts []string
	for _, row := range rows {
		if row.Service == "" {
			spares = append(spares, row.Host)
		}
		if row.Zone == "" {
			row.Zone, zonelessHosts = cmp.Or(row.Region, defaultZone), append(zonelessHosts, row.Host)
		}
		if err := inventory.AddHost(row); err != nil {
			return nil, spec.Errorf("", 0, "the labels of --cpu-query are inconsistent: %v", err)
		}
	}
	t.server.warnAboutNames(fmt.Sprintf("hosts imported as spares because they have no %q label", labels.service), spares)
	t.server.warnAboutNames("hosts without a zone label (see --zone-label), assigned to one zone per region", zonelessHosts)
	fleet := inventory.BuildFleet()
	addSpares(fleet, t.server.options.SparePercent)
	return fleet, nil
}

// addSpares gives each zone percent of its host count as spares, rounded up.
func addSpares(fleet *snapshot.Fleet, percent int) {
	hostCounts := make([]int, len(fleet.Zones))
	for _, service := range fleet.Services {
		for _, slot := range service.Slots {
			hostCounts[slot.Zone]++
		}
	}
	for _, spare := range fleet.Spares {
		hostCounts[spare.Zone]++
	}
	for zone, hostCount := range hostCounts {
		addZoneSpares(fleet, zone, (hostCount*percent+99)/100, "assumed-spare")
	}
}

func addZoneSpares(fleet *snapshot.Fleet, zone, count int, namePrefix string) {
	for index := range count {
		name := fmt.Sprintf("%s-%d.%s", namePrefix, index, fleet.Zones[zone].Name)
		fleet.Spares = append(fleet.Spares, snapshot.Host{Name: name, Zone: zone, Capacity: spec.One})
	}
}

// readExistingHosts reads hosts.csv and excludes the hosts that it does not list.
func (t *hostTable) readExistingHosts() (*snapshot.Fleet, error) {
	fleet, err := snapshot.ReadHosts(t.server.options.OutputDirectory)
	if err != nil {
		return nil, err
	}
	listed := telemetry.NewHostIndex(fleet.ListHostNames())
	var unlistedHosts []string
	t.included = nil
	for _, hostLabel := range slices.Sorted(maps.Keys(t.byLabel)) {
		source := t.byLabel[hostLabel]
		source.name = string(hostLabel)
		if _, isListed := listed.FindHost([]byte(hostLabel)); isListed {
			t.included = append(t.included, source)
		} else {
			unlistedHosts = append(unlistedHosts, source.name)
		}
	}
	t.server.warnAboutNames("hosts left out because they are not in "+snapshot.HostsFileName, unlistedHosts)
	return fleet, nil
}

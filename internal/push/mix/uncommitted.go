package mix

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// AddUncommitted adds the values of unfinished and aborted rollouts that the recording reflects and that a control run with configs lacks.
// layers holds the ledger's layers by service. The control never has the rollout with stagedID. An edit on a host of drifted ends a value.
func (p Past) AddUncommitted(fleet *snapshot.Fleet, configs Configs, stagedID string, layers iter.Seq2[string, []rollout.Layer], drifted []rollout.HostConfig) {
	for service, serviceLayers := range layers {
		config := configs[service]
		for _, layer := range serviceLayers {
			if layer.Rollout == "" {
				continue
			}
			if kept := config.FindLayer(layer.Rollout); kept != nil && layer.Rollout != stagedID {
				for name := range kept.Hosts {
					delete(layer.Hosts, name)
				}
			}
			for index := range drifted {
				p.addEditedHost(fleet, service, layer, &drifted[index], fleet.SampleTime(fleet.SampleCount))
			}
			p.addLayer(fleet, service, layer, fleet.SampleTime(fleet.SampleCount))
		}
	}
}

// addEditedHost is addLayer for one host with an edit, which it removes from layer. Each setting lasts until the edit of its key, or else until replacedAt.
func (p Past) addEditedHost(fleet *snapshot.Fleet, service string, layer rollout.Layer, host *rollout.HostConfig, replacedAt time.Time) {
	listedAt, isListed := layer.Hosts[host.Name]
	isEdited := func(setting rollout.Setting) bool {
		return host.Keys[setting.Key].HasDrifted || host.Keys[setting.Key].EditedUnixMilli > listedAt
	}
	if !isListed || !slices.ContainsFunc(layer.Settings, isEdited) {
		return
	}
	delete(layer.Hosts, host.Name)
	for _, setting := range layer.Settings {
		removedAt := replacedAt.UnixMilli()
		if isEdited(setting) {
			removedAt = min(removedAt, host.Keys[setting.Key].EditedUnixMilli)
		}
		if removedAt > listedAt {
			p.addLayer(fleet, service, rollout.Layer{Settings: []rollout.Setting{setting}, Hosts: map[string]int64{host.Name: listedAt}}, time.UnixMilli(removedAt))
		}
	}
}

// addSuperseded adds the values of aborted rollouts that a completion has replaced since the recording began.
func (p Past) addSuperseded(fleet *snapshot.Fleet, history RolloutHistory) {
	for _, r := range history.ListCompletedRollouts(fleet.SampleTime(0)) {
		if r.IsUnmodelled {
			continue
		}
		for _, edit := range history.ListRolloutEdits(r.ID) {
			for _, layer := range edit.ReplacedLayers {
				if layer.Rollout == "" {
					continue
				}
				for _, name := range slices.Sorted(maps.Keys(layer.Hosts)) {
					host, _ := history.GetHostConfig(name)
					p.addEditedHost(fleet, edit.Service, layer, &host, r.CompletedAt)
				}
				p.addLayer(fleet, edit.Service, layer, r.CompletedAt)
			}
		}
	}
}

// addLayer gives the settings of layer to each of its recorded hosts, from its listing until removedAt.
func (p Past) addLayer(fleet *snapshot.Fleet, service string, layer rollout.Layer, removedAt time.Time) {
	index, isRecorded := fleet.FindService(service)
	if !isRecorded || !slices.ContainsFunc(layer.Settings, func(setting rollout.Setting) bool { return affectsRecording(&fleet.Config, setting) }) {
		return
	}
	firstIndex := len(p[service])
	for _, slot := range fleet.Services[index].Slots {
		if listedAt, isListed := layer.Hosts[slot.Name]; isListed && listedAt < fleet.SampleTime(fleet.SampleCount).UnixMilli() {
			group := p.getGroup(service, firstIndex, interval{time.UnixMilli(listedAt), removedAt})
			group.settings, group.hosts = layer.Settings, append(group.hosts, slot.Name)
		}
	}
}

package mix

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// FixHistory is the part of ledger.View that FixFinder uses.
type FixHistory interface {
	GetRollout(id string) (rollout.Rollout, bool)
	GetVerdicts(change, snapshot string) map[string]ledger.Verdict
	ListReplacedSettings(rolloutID, service string) []rollout.Setting
}

// FixFinder finds each service's latest fix in one ledger: the last completed rollout whose rehearsal improved one of its checks
// by a margin. The zero value is ready, and is safe for concurrent use.
type FixFinder struct {
	mutex sync.Mutex
	// results has the last search of each service, at which the next one ends.
	results map[string]fixSearch
	// fixedSets is indexed by rollout.
	fixedSets map[string]*verdict.FixedSet
}

// fixSearch is a result of findLatestFix, with the describeState of its argument.
type fixSearch struct {
	state string
	fix   latestFix
}

// latestFix holds the modelled settings of a service after its latest fix, and the CommitRevision of that.
type latestFix struct {
	settings []rollout.Setting
	revision uint64
}

// Fixes holds the snapshot.Push.LatestFix of each service that has one.
type Fixes map[string][]snapshot.Push

// ReadFixes returns the reference configs that the latest fixes give to the services of configs.
func (f *FixFinder) ReadFixes(fleet *snapshot.Fleet, configs Configs, history FixHistory) Fixes {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.results == nil {
		f.results = map[string]fixSearch{}
	}
	f.fixedSets = map[string]*verdict.FixedSet{}
	fixes := Fixes{}
	for service, config := range configs {
		settings := selectModelled(&fleet.Config, config.Committed)
		if service == "" || len(settings) == 0 {
			continue
		}
		fix := f.findLatestFix(&fleet.Config, service, settings, history)
		f.results[service] = fixSearch{describeState(settings), fix}
		fixes[service] = fix.listPushes(fleet, service, config)
	}
	return fixes
}

// findLatestFix undoes the rollouts and adoptions that led to settings, the latest first, until it reaches a fix.
func (f *FixFinder) findLatestFix(fleet *spec.FleetConfig, service string, settings []rollout.Setting, history FixHistory) latestFix {
	for len(settings) > 0 {
		if previous := f.results[service]; previous.state == describeState(settings) {
			return previous.fix
		}
		last := slices.MaxFunc(settings, func(a, b rollout.Setting) int { return cmp.Compare(a.Sequence, b.Sequence) })
		replaced := history.ListReplacedSettings(ledger.FormatAdoptionID(last.Sequence), service)
		if replaced == nil && last.Corrects == nil {
			if f.readFixedSet(last.Rollout, history).Contains(service) {
				return latestFix{settings, last.CommitRevision}
			}
			replaced = history.ListReplacedSettings(last.Rollout, service)
		}
		settings = slices.DeleteFunc(append(selectModelled(fleet, replaced), settings...), func(setting rollout.Setting) bool { return setting.Sequence >= last.Sequence })
	}
	return latestFix{}
}

func (f *FixFinder) readFixedSet(rolloutID string, history FixHistory) *verdict.FixedSet {
	if f.fixedSets[rolloutID] == nil {
		f.fixedSets[rolloutID] = &verdict.FixedSet{}
		r, _ := history.GetRollout(rolloutID)
		for _, saved := range history.GetVerdicts(r.ChangeDigest, r.Snapshot) {
			f.fixedSets[rolloutID].Add(saved.Canonical)
		}
	}
	return f.fixedSets[rolloutID]
}

// selectModelled returns a copy of settings without opaque keys, secrets and the corrections that reverts leave.
func selectModelled(fleet *spec.FleetConfig, settings []rollout.Setting) []rollout.Setting {
	return slices.DeleteFunc(slices.Clone(settings), func(setting rollout.Setting) bool {
		return setting.Sequence == 0 || !hasEffect(fleet, setting.Key) || fleet.IsSecret(setting.Key) || isUnreadable(fleet, setting)
	})
}

// describeState returns a text that is equal for equal sets of one ledger's committed settings.
func describeState(settings []rollout.Setting) string {
	lines := make([]string, len(settings))
	for index, setting := range settings {
		lines[index] = fmt.Sprintf("%d %q %q", setting.Sequence, setting.Key, setting.Zone)
	}
	slices.Sort(lines)
	return fmt.Sprint(lines)
}

// listPushes returns the values of the fix that no person has given up since: a later `accept` ends them all, and another
// value in fleet.yaml ends that of its key.
func (x latestFix) listPushes(fleet *snapshot.Fleet, service string, current rollout.ServiceConfig) (pushes []snapshot.Push) {
	if len(x.settings) == 0 || slices.ContainsFunc(current.Committed, func(setting rollout.Setting) bool { return setting.Baseline.AcceptedRevision >= x.revision }) {
		return nil
	}
	values, _ := fleet.Config.ResolveValues(service, spec.Inferred{}) // A run reports the error.
	config := rollout.ServiceConfig{Committed: slices.DeleteFunc(slices.Clone(x.settings), func(setting rollout.Setting) bool {
		stated := values[setting.Key]
		return stated.Origin == spec.OriginGiven && !rollout.EqualValues(setting.Key, rollout.NewValue(stated.Value), setting.Baseline.Given)
	})}
	for _, push := range groupSettings("", config.SelectEffective(&fleet.Config, fleet.Zones, service).Committed) {
		pushes = append(pushes, snapshot.Push{Zones: push.Zones, Edit: push.Edit})
	}
	return pushes
}

// AddTo gives each fix to the first push of its service in mix that a run has.
func (f Fixes) AddTo(mix *snapshot.Mix) {
	isAdded := map[string]bool{}
	for index := range mix.Pushes {
		if push := &mix.Pushes[index]; push.RemovedUnixMilli == 0 && !isAdded[push.Service] {
			push.LatestFix, isAdded[push.Service] = f[push.Service], true
		}
	}
}

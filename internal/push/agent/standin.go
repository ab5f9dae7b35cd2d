package agent

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/configfile"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// UnhealthyRulesFile is a file in a stand-in agent's data directory with one rule on each line.
const UnhealthyRulesFile = "unhealthy"

// StandInOptions configures hosts that have a state and streams, but no config file or service.
type StandInOptions struct {
	// UnhealthyRules are added to those in UnhealthyRulesFile. A host fails its health check if
	// a rule is "*", its name, its service, or KEY=VALUE for a setting that it has applied.
	UnhealthyRules []string
}

// ReadStandInHosts returns every shardCount-th host of a fleet directory, from shardIndex on.
func ReadStandInHosts(fleetDirectory string, shardIndex, shardCount int) (shard []rollout.Member, err error) {
	fleet, err := snapshot.ReadHosts(fleetDirectory)
	if err != nil {
		return nil, err
	}
	var hosts []rollout.Member
	for _, service := range fleet.Services {
		for _, slot := range service.Slots {
			hosts = append(hosts, rollout.Member{Name: slot.Name, Service: service.Name})
		}
	}
	for _, spare := range fleet.Spares {
		hosts = append(hosts, rollout.Member{Name: spare.Name})
	}
	for index := shardIndex; index < len(hosts); index += shardCount {
		shard = append(shard, hosts[index])
	}
	return shard, nil
}

// healthRules is the set of rules that all stand-in hosts of a process share.
type healthRules struct {
	path    string
	fixed   []string
	current atomic.Pointer[map[string]bool]
}

func newHealthRules(dataDirectory string, fixed []string) *healthRules {
	rules := &healthRules{path: filepath.Join(dataDirectory, UnhealthyRulesFile), fixed: fixed}
	rules.reloadFile()
	return rules
}

func (r *healthRules) reloadFile() {
	content, _ := os.ReadFile(r.path) // A missing file has no rules.
	rules := map[string]bool{}
	for _, rule := range slices.Concat(r.fixed, strings.Split(string(content), "\n")) {
		rules[strings.TrimSpace(rule)] = true
	}
	delete(rules, "")
	r.current.Store(&rules)
}

// standInTarget keeps its config in memory.
type standInTarget struct {
	member   rollout.Member
	rules    *healthRules
	settings atomic.Pointer[revision.Values]
}

// newStandInTarget continues from the stored values of a host. A member's value is at least as recent as its mapping's.
func newStandInTarget(member rollout.Member, rules *healthRules, values map[string]string) (*standInTarget, error) {
	t := &standInTarget{member: member, rules: rules}
	t.settings.Store(new(revision.Values))
	return t, t.writeValues(values)
}

func (t *standInTarget) readValues(keys []string) (map[string]string, error) {
	settings, values := *t.settings.Load(), make(map[string]string, len(keys))
	for _, key := range keys {
		values[key] = settings.FormatJSON(revision.ParsePath(key))
	}
	return values, nil
}

func (t *standInTarget) writeValues(values map[string]string) error {
	settings := *t.settings.Load()
	// Consecutive keys that do not overlap are replaced together.
	var paths revision.Paths
	var leaves []revision.Leaf
	replacePaths := func() {
		settings, paths, leaves = settings.Select(func(other revision.Path) bool { return !paths.Covers(other) }).SetLeaves(leaves...), nil, nil
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		path := revision.ParsePath(key)
		parsed, err := revision.ParseValues(path, values[key])
		if err != nil {
			return err
		}
		if paths.Overlaps(path) {
			replacePaths()
		}
		index, _ := slices.BinarySearch(paths, path)
		paths, leaves = slices.Insert(paths, index, path), append(leaves, parsed...)
	}
	replacePaths()
	t.settings.Store(&settings)
	return nil
}

// wasHealthy ignores the rules that name hosts, so that such a host fails whatever it applies.
func (t *standInTarget) wasHealthy(bool) bool { return t.hasHealthyValues() }

func (t *standInTarget) hasHealthyValues() bool {
	rules := *t.rules.current.Load()
	if len(rules) == 0 {
		return true
	}
	for _, leaf := range *t.settings.Load() {
		if rules[string(leaf.Path)+"="+string(leaf.Value.Decode())] {
			return false
		}
	}
	return true
}

func (t *standInTarget) reloadService(context.Context) {}

func (t *standInTarget) checkHealth(context.Context) bool {
	rules := *t.rules.current.Load()
	return t.hasHealthyValues() && !rules["*"] && !rules[t.member.Name] && !rules[t.member.Service]
}

func (t *standInTarget) hasReloadFailed() bool { return false }

func (t *standInTarget) hasHealthCheck() bool { return true }

func (t *standInTarget) readCPU() (time.Duration, bool) { return 0, false }

// prepareWrite and finishWrite do nothing, because a stand-in has no file.
func (t *standInTarget) prepareWrite(*twinv1.Permit, revision.SourceLookup) error { return nil }

func (t *standInTarget) finishWrite() error { return nil }

func (t *standInTarget) readWriteConditions() (none configfile.WriteConditions) { return none }

func (t *standInTarget) getSpelling() (none fileSpelling) { return none }

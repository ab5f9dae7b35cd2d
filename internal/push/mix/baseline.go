package mix

import (
	"maps"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// addReferences gives the service's reference configs to the first of pushes.
func (s *service) addReferences(pushes []snapshot.Push) []snapshot.Push {
	references := s.Record.SelectReferences()
	baseline, fix := s.resolveBaseline(references.Baseline), s.listFixPushes(references.LatestFix)
	var factors map[string]spec.Ratio
	if accepted := references.Baseline; accepted != nil && (len(baseline) > 0 || !accepted.HasOwnValues()) {
		factors = accepted.CallFactors
	}
	if len(pushes) == 0 && len(baseline)+len(fix)+len(factors) > 0 {
		pushes = []snapshot.Push{{Service: s.name, AppliedUnixMilli: alwaysApplied}}
	}
	if len(pushes) > 0 {
		pushes[0].Baseline, pushes[0].LatestFix, pushes[0].AcceptedCallFactors = baseline.toEdit(), fix, factors
	}
	return pushes
}

// markConcurrent says in push whether the service has modelled values that the start of rollout was not rehearsed with.
func (s *service) markConcurrent(push *snapshot.Push, rollout *plan.Rollout, hasHostValues bool) {
	push.IsConcurrent = s.Record.ModelNumber > rollout.Sequence || hasHostValues && slices.ContainsFunc(s.Revision.ListScopes(), func(scope revision.Scope) bool {
		return slices.ContainsFunc(s.Revision.SelectConfig(scope), func(setting revision.Setting) bool {
			isAborted := setting.Source.Rollout != "" && setting.Source != s.Revision.SelectConfig(revision.Scope{Zone: scope.Zone}).FindSource(setting.Path)
			return isAborted && s.recording.IsModelled(setting.Path)
		})
	})
	push.IsConcurrent = push.IsConcurrent || len(s.listConcurrentRollouts(s.Running, rollout)) > 0
}

// listConcurrentRollouts returns the rollouts of targets, other than own, whose modelled values some hosts hold.
func (b *builder) listConcurrentRollouts(targets []plan.RunningTarget, own *plan.Rollout) (rollouts []*plan.Rollout) {
	for _, running := range targets {
		if running.Rollout.ID != own.ID && len(running.Holders) > 0 && slices.ContainsFunc(running.Paths, b.recording.IsModelled) {
			rollouts = append(rollouts, running.Rollout)
		}
	}
	return rollouts
}

// findAcceptingServices returns the services, and the platform as "", that the `accept` of an unfinished or aborted rollout other than own covers.
// The hosts that hold its values may belong to another service.
func (b *builder) findAcceptingServices(config plan.FleetConfig, own *plan.Rollout) map[string]bool {
	isAccepting, names, isVisited := map[string]bool{}, slices.Sorted(maps.Keys(config)), map[string]bool{}
	isHeld := func(rolloutID string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return config[name].Record.HasOverride(rolloutID) })
	}
	for _, name := range names {
		isAccepting[name] = isAccepting[name] || slices.ContainsFunc(config[name].Record.AcceptedAborts, isHeld)
		for _, rollout := range b.listConcurrentRollouts(config[name].Running, own) {
			for index := 0; !isVisited[rollout.ID] && index < len(rollout.AcceptedServices); index++ {
				isAccepting[rollout.AcceptedServices[index]] = true
			}
			isVisited[rollout.ID] = true
		}
	}
	return isAccepting
}

// isRestated reports whether a person has given key another value in fleet.yaml than it had before its pushes, and at reference, which may be nil.
func (s *service) isRestated(key string, reference *plan.Reference) bool {
	path, stated := revision.ParsePath(key), s.getStatedValue(key)
	if stated == "" || isEcho(key, s.Record.Originals[path], stated) {
		return false
	}
	return !areEqual(key, stated, s.Record.Originals[path].Value.Decode()) && (reference == nil || !areEqual(key, stated, reference.Stated.GetValue(path).Decode()))
}

// resolveBaseline returns the values of the baseline that differ from fleet.yaml. Only a person moves a baseline: by giving the key
// another value, or by approving an `accept`. An import and the telemetry merely follow the pushes.
func (s *service) resolveBaseline(accepted *plan.Reference) assignments {
	baseline := assignments{}
	var given map[string]spec.Setting
	for path, original := range s.Record.Originals {
		key := s.Record.GetKey(path)
		if !s.recording.IsModelled(path) || spec.IsPlatformKey(key) != (s.name == "") || s.isRestated(key, accepted) {
			continue
		}
		if given == nil {
			given, _ = s.fleet.Config.ResolveValues(s.name, spec.Inferred{}) // A run reports the error.
		}
		value, isDecided := original.Value.Decode(), s.hasBaseline(path, given[key].Value)
		if accepted != nil {
			if config := accepted.Revision.SelectConfig(revision.Scope{}); config.FindSource(path).Rollout != "" || s.Record.Adopted.Has(path) && config.GetValue(path) != "" {
				value, isDecided = config.GetValue(path).Decode(), true
			}
		}
		if isDecided && !areEqual(key, value, given[key].Value) && !s.isUnreadable(key, value) {
			baseline[key] = value
		}
	}
	return baseline
}

// hasBaseline reports whether the original value of path replaces given, which fleet.yaml has, in the baseline.
func (s *service) hasBaseline(path revision.Path, given spec.Value) bool {
	key, original := s.Record.GetKey(path), s.Record.Originals[path]
	if isEcho(key, original, given) {
		return true
	}
	if original.Value == "" {
		return false
	}
	return s.Record.Adopted.Has(path) || slices.ContainsFunc(s.Record.Committed.ListScopes(), func(scope revision.Scope) bool {
		config := s.Record.Committed.SelectConfig(scope)
		// A zone's original value must not undo an import that no push explains.
		return scope.Host == "" && config.FindSource(path).Rollout != "" &&
			(scope.Zone == "" || given == "" || explainsValue(key, original.Value.Decode(), config.GetValue(path).Decode(), given))
	})
}

// explainsValue reports whether a push has gone at least half of the way from original to observed, which is a measurement.
func explainsValue(key string, original, pushed, observed spec.Value) bool {
	first, hasFirst := parseMagnitude(original)
	last, hasLast := parseMagnitude(pushed)
	magnitude, isNumeric := parseMagnitude(observed)
	return areEqual(key, pushed, observed) || isNumeric && hasFirst && hasLast && max(magnitude-last, last-magnitude) <= max(first-last, last-first)
}

// parseMagnitude reads a number or a duration.
func parseMagnitude(value spec.Value) (magnitude int64, isNumeric bool) {
	if number, err := spec.ParseRatio(string(value)); err == nil {
		return int64(number), true
	}
	duration, err := spec.ParseDuration(string(value))
	return int64(duration), err == nil
}

// listFixPushes returns the values of the latest fix, which may be nil, that no person has given up since.
func (s *service) listFixPushes(fix *plan.Reference) []snapshot.Push {
	if fix == nil {
		return nil
	}
	pushes := s.listSharedPushes(s.listZones(fix.Revision.ListScopes()), func(zone string) assignments {
		return s.resolveConfig(fix.Revision.SelectConfig(revision.Scope{Zone: zone})).selectKeys(func(key string) bool {
			return s.isModelled(key) && !s.isRestated(key, fix) && !s.fleet.Config.IsSecret(key)
		})
	})
	for index := range pushes {
		pushes[index].Service = ""
	}
	return pushes
}

// ListFixedServices returns the services of targets that the verdicts of their change call fixed.
func ListFixedServices(verdicts map[string]ledger.Verdict, targets []plan.Target) (services []string) {
	var fixed verdict.FixedSet
	for _, saved := range verdicts {
		fixed.Add(saved.Canonical)
	}
	for _, target := range targets {
		if fixed.Contains(target.Service) {
			services = append(services, target.Service)
		}
	}
	return services
}

// ListAcceptedServices returns the sorted services whose baseline accept moves: those that it names, and those of targets whose modelled
// edits may cause the accepted harm: to the whole fleet, to a direct or indirect caller or callee, or as the only such edits.
// The edits of the platform may cause harm to any service.
func ListAcceptedServices(fleet *snapshot.Fleet, accept []spec.Acceptance, targets []plan.Target) (services []string) {
	if len(accept) == 0 {
		return nil
	}
	isNamed := map[string]bool{}
	for _, acceptance := range accept {
		isNamed[acceptance.Service] = true
		if _, isRecorded := fleet.FindService(acceptance.Service); isRecorded {
			services = append(services, acceptance.Service)
		}
	}
	callers, callees := indexCalls(fleet)
	var modelled []string
	b := newBuilder(fleet)
	for _, target := range targets {
		if isNamed[target.Service] {
			services = append(services, target.Service)
		}
		if slices.ContainsFunc(target.Edits, func(edit plan.Edit) bool { return b.recording.IsModelled(edit.Path) }) {
			modelled = append(modelled, target.Service)
		}
	}
	isCaller, isCallee := findReachable(isNamed, callers), findReachable(isNamed, callees)
	for _, service := range modelled {
		if len(modelled) == 1 || isNamed[""] || service == "" || isCaller[service] || isCallee[service] {
			services = append(services, service)
		}
	}
	slices.Sort(services)
	return slices.Compact(services)
}

// ListAcceptedCallFactors returns plan.Request.AcceptedCallFactors, for those of acceptedServices that accept names.
func ListAcceptedCallFactors(pinned *snapshot.Fleet, accept []spec.Acceptance, acceptedServices []string) (factors map[string]map[string]spec.Ratio) {
	if len(accept) == 0 {
		return nil
	}
	resolveFactor := func(service string, edits []spec.Edit) spec.Ratio {
		config, _ := pinned.Config.Resolve(service, spec.Inferred{}, edits...) // A run reports the error.
		return config.CallFactor
	}
	raised := map[string]spec.Ratio{}
	for _, service := range pinned.ServiceNames() {
		if edits := pinned.ListCurrentEdits(service, nil); len(edits) > 0 && resolveFactor(service, edits) > resolveFactor(service, pinned.ListBaselineEdits(service)) {
			raised[service] = resolveFactor(service, edits)
		}
	}
	callers, _ := indexCalls(pinned)
	for _, service := range acceptedServices {
		if len(raised) == 0 || !slices.ContainsFunc(accept, func(acceptance spec.Acceptance) bool { return acceptance.Service == service }) {
			continue
		}
		isCaller, own := findReachable(map[string]bool{service: true}, callers), maps.Clone(raised)
		if maps.DeleteFunc(own, func(caller string, _ spec.Ratio) bool { return caller == service || !isCaller[caller] }); len(own) > 0 {
			if factors == nil {
				factors = map[string]map[string]spec.Ratio{}
			}
			factors[service] = own
		}
	}
	return factors
}

func indexCalls(fleet *snapshot.Fleet) (callers, callees map[string][]string) {
	callers, callees = map[string][]string{}, map[string][]string{}
	for _, call := range fleet.Calls {
		caller, callee := fleet.Services[call.Caller].Name, fleet.Services[call.Callee].Name
		callers[callee], callees[caller] = append(callers[callee], caller), append(callees[caller], callee)
	}
	return callers, callees
}

func findReachable(isSource map[string]bool, successors map[string][]string) map[string]bool {
	isReached := maps.Clone(isSource)
	for pending := slices.Collect(maps.Keys(isSource)); len(pending) > 0; pending = pending[1:] {
		for _, successor := range successors[pending[0]] {
			if !isReached[successor] {
				isReached[successor], pending = true, append(pending, successor)
			}
		}
	}
	return isReached
}

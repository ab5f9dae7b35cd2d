package search

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

const valueStepCount = 16

// planAlternatives returns what the search for alternatives to change needs from the fleet. CurrentValues has, for
// each edit, the values that its first target has for the keys that it sets.
func (s *simulator) planAlternatives(change *spec.Change, violations []verdict.Violation) (result Result, err error) {
	const maxCalleeCount = 10
	targets := slices.DeleteFunc(s.listAllServices(), func(service int) bool { return !change.TargetsService(s.getName(service)) })
	var callees, violatingTargets, violatingCallees []int
	for _, service := range targets {
		callees = append(callees, s.listCallees(service)...)
	}
	for _, violation := range violations {
		switch service, found := s.Snapshot.FindService(violation.Service); {
		case !found:
		case change.TargetsService(violation.Service):
			violatingTargets = append(violatingTargets, service)
		case slices.Contains(callees, service) && len(violatingCallees) < maxCalleeCount:
			violatingCallees = sortUnique(violatingCallees, []int{service})
		}
	}
	if len(violatingTargets)+len(violatingCallees) == 0 {
		violatingCallees = truncate(s.listViolationOrigins(violations), maxCalleeCount)
	}
	for _, services := range [][]int{targets, violatingCallees} {
		for index := range rules {
			result.Remedies = s.appendRemedy(result.Remedies, &rules[index], services, change)
		}
	}
	// The services in which the change does harm are the ones whose current values are known to be better.
	targets = append(violatingTargets, targets...)
	for _, edit := range change.Edits {
		index := slices.IndexFunc(targets, func(service int) bool { return edit.Services.IsAll() || edit.Services.Contains(s.getName(service)) })
		service := targets[max(index, 0)]
		name, current := s.getName(service), spec.Settings{}
		values, err := s.Snapshot.Config.ResolveValues(name, s.Prepared.GetInferred(service), s.Snapshot.ListCurrentEdits(name, nil)...)
		if err != nil {
			return result, err
		}
		var secretKeys []string
		for key, value := range edit.Set {
			if s.Snapshot.Config.IsSecretValue(key, value) {
				secretKeys = sortUnique(secretKeys, []string{key})
			} else if !s.Snapshot.Config.IsOpaque(key) && !s.Snapshot.Config.Keys[key].Inert {
				current[key] = values[key].Value
			}
		}
		if current["max_backends"] == "0" { // No limit equals a high one, from which there are nearer values.
			current["max_backends"] = spec.Value(strconv.Itoa(2 * countMaxHosts(s.describeService(service, change).Config)))
		}
		maps.DeleteFunc(current, func(_ string, value spec.Value) bool { return value == "" })
		result.CurrentValues, result.SecretKeys = append(result.CurrentValues, current), append(result.SecretKeys, secretKeys)
	}
	return result, nil
}

// listViolationOrigins returns the sorted violating services that inherit errors from no other one. Of a call cycle,
// it returns the service with the first violation.
func (s *simulator) listViolationOrigins(violations []verdict.Violation) (origins []int) {
	isDependent := map[int]bool{}
	for _, violation := range violations {
		service, found := s.Snapshot.FindService(violation.Service)
		if !found || isDependent[service] {
			continue
		}
		origins = append(origins, service)
		for _, caller := range listReachable(service, s.getHardCallers())[1:] {
			isDependent[caller] = true
		}
	}
	return sortUnique(slices.DeleteFunc(origins, func(service int) bool { return isDependent[service] }))
}

// interpolateNumber returns the number at share of the way between two others, rounded to a step of 1 to 10% of
// their distance, or of the number itself if that is smaller. The step never exceeds the result's distance from the
// first. Positive numbers are interpolated on a logarithmic scale.
func interpolateNumber(from, to, share float64) float64 {
	exact := from + (to-from)*share
	if from > 0 && to > 0 {
		exact = from * math.Pow(to/from, share)
	}
	magnitude := min(math.Abs(to-from), math.Abs(exact), 10*math.Abs(exact-from))
	if magnitude == 0 {
		return exact
	}
	step := math.Pow(10, math.Floor(math.Log10(magnitude))-1)
	return math.Round(exact/step) * step
}

func interpolateRatio(from, to spec.Ratio, share float64) spec.Ratio {
	return spec.Ratio(math.Round(interpolateNumber(float64(from), float64(to), share)))
}

// interpolateValue returns to unless both values are numbers or durations.
func interpolateValue(key string, from, to spec.Value, share float64) spec.Value {
	fromText, toText := strings.Trim(string(from), `"`), strings.Trim(string(to), `"`)
	fromRatio, fromErr := spec.ParseRatio(fromText)
	toRatio, toErr := spec.ParseRatio(toText)
	if fromErr == nil && toErr == nil && fromRatio != toRatio {
		ratio := interpolateRatio(fromRatio, toRatio, share)
		isFractional := slices.ContainsFunc(spec.ListKeys(), func(known spec.Key) bool { return known.Name == key && known.Type == "number" })
		if !isFractional && !strings.ContainsAny(fromText+toText, ".%") {
			return spec.Value(strconv.Itoa(int(math.Round(ratio.Float64()))))
		}
		return spec.Value(ratio.String())
	}
	fromDuration, fromErr := spec.ParseDuration(fromText)
	toDuration, toErr := spec.ParseDuration(toText)
	if fromErr != nil || toErr != nil || fromDuration == toDuration {
		return to
	}
	unit := spec.Millisecond
	if spec.IsControllerKey(key) && fromDuration%spec.Second == 0 && toDuration%spec.Second == 0 {
		unit = spec.Second // Manifests hold whole seconds.
	}
	count := math.Round(interpolateNumber(float64(fromDuration), float64(toDuration), share) / float64(unit))
	return spec.Value((spec.Duration(count) * unit).String())
}

// interpolateChange moves the numeric values of change to share of the way from the current ones. description lists
// those that differ from the change's. isCurrent reports that all of those equal the current ones.
func interpolateChange(change *spec.Change, currentValues []spec.Settings, share float64) (_ *spec.Change, description string, isCurrent bool) {
	var phrases []string
	index, isCurrent, isFixed := 0, true, findFixedKeys(change.ListKeys())
	interpolated := change.MapEdits(func(edit spec.Edit) spec.Edit {
		edit.Set, edit.Multiply = maps.Clone(edit.Set), maps.Clone(edit.Multiply)
		for key, current := range currentValues[index] {
			if value := interpolateValue(key, current, edit.Set[key], share); !isFixed[key] && !spec.EqualValues(key, value, edit.Set[key]) {
				phrases = append(phrases, fmt.Sprintf("%s: %s instead of %s", key, value, edit.Set[key]))
				edit.Set[key], isCurrent = value, isCurrent && spec.EqualValues(key, value, current)
			}
		}
		for key, factor := range edit.Multiply {
			if nearer := interpolateRatio(spec.One, factor, share); !isFixed[key] && nearer != factor {
				phrases = append(phrases, fmt.Sprintf("%s times %s instead of %s", key, nearer, factor))
				edit.Multiply[key], isCurrent = nearer, isCurrent && nearer == spec.One
			}
		}
		index++
		return edit
	})
	const maxPhraseCount = 6
	return interpolated, "Use " + strings.Join(truncate(sortUnique(phrases), maxPhraseCount), ", and "), isCurrent
}

// listNearerValues returns the distinct changes within maxShare of the way from the current config to change, the
// nearest to the former first.
func listNearerValues(change *spec.Change, currentValues []spec.Settings, maxShare float64) (alternatives []api.Suggestion) {
	for step := 1; step < valueStepCount; step++ {
		nearer, description, isCurrent := interpolateChange(change, currentValues, maxShare*float64(step)/valueStepCount)
		if !isCurrent && (len(alternatives) == 0 || alternatives[len(alternatives)-1].Change.Digest() != nearer.Digest()) {
			alternatives = append(alternatives, api.Suggestion{Kind: api.SuggestValue, Description: description, Change: nearer})
		}
	}
	return alternatives
}

// listSubsets returns change without each of its keys and those that depend on it, if it has a few.
func listSubsets(change *spec.Change) (alternatives []api.Suggestion) {
	const maxKeyCount = 16
	keys := change.ListKeys()
	if len(keys) < 2 || len(keys) > maxKeyCount {
		return nil
	}
	for _, omitted := range groupDependentKeys(keys) {
		subset := change.MapEdits(func(edit spec.Edit) spec.Edit {
			return edit.FilterKeys(func(key string) bool { return !slices.Contains(omitted, key) })
		})
		subset.Edits = slices.DeleteFunc(subset.Edits, func(edit spec.ScopedEdit) bool { return edit.IsEmpty() })
		if parsed := reparseChange(subset); parsed != nil && len(groupDependentKeys(parsed.ListKeys())) > 0 { // That also removes the services without an edit.
			alternatives = append(alternatives, api.Suggestion{Kind: api.SuggestSubset, Description: "Omit " + strings.Join(omitted, ", "), Change: parsed})
		}
	}
	return alternatives
}

// listSmallerStages returns change with other rollout plans, the fastest first.
func listSmallerStages(change *spec.Change) (alternatives []api.Suggestion) {
	bake := slices.MaxFunc(change.GetStages(), func(a, b spec.Stage) int { return cmp.Compare(a.Bake, b.Bake) }).Bake
	bake = max(bake, 10*spec.Minute)
	for _, budget := range []spec.Budget{{Fraction: 25 * percent}, {Fraction: 10 * percent}, {Fraction: 5 * percent}, {Fraction: 2 * percent}} {
		staged := *change
		staged.Rollout = []spec.Stage{{Budget: spec.Budget{Hosts: 1}, Bake: bake}, {Budget: budget, Bake: bake}}
		isSmaller := slices.ContainsFunc(change.GetStages(), func(stage spec.Stage) bool {
			return stage.Budget.Fraction > budget.Fraction || stage.Budget.Hosts > 1 || stage.Bake < bake
		})
		if isSmaller {
			description := fmt.Sprintf("Push to one host, and then in stages of %s with bakes of %s", budget, bake)
			alternatives = append(alternatives, api.Suggestion{Kind: api.SuggestStages, Description: description, Change: &staged})
		}
	}
	return alternatives
}

// listNarrowerEnvelopes takes the envelope that the verdicts suggest, or nil.
func listNarrowerEnvelopes(change *spec.Change, envelope *spec.Envelope) []api.Suggestion {
	if envelope == nil {
		return nil
	}
	narrowed := *change
	narrowed.Envelope = *envelope
	description := fmt.Sprintf("Limit the opaque keys to the envelope {cpu_cost: %s, startup_time: %s}", envelope.CPUCost, envelope.StartupTime)
	return []api.Suggestion{{Kind: api.SuggestEnvelope, Description: description, Change: &narrowed}}
}

package verdict

import (
	"sort"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
)

// actionKind numbers the controller actions from 0, in the order of model.RecordKind.
type actionKind uint8

const (
	kindRestart actionKind = iota
	kindReimage
	kindReplace
	kindScaleUp
	kindScaleDown
	kindMembershipPush
	kindConfigPush
	kindConfigRevert
	actionKindCount
)

func (k actionKind) String() string { return (model.RecordRestart + model.RecordKind(k)).String() }

// kindSet is a bit set of action kinds.
type kindSet uint8

const (
	repairKinds       kindSet = 1<<kindRestart | 1<<kindReimage | 1<<kindReplace
	pushKinds         kindSet = 1<<kindMembershipPush | 1<<kindConfigPush | 1<<kindConfigRevert
	provisioningKinds kindSet = 1<<kindReimage | 1<<kindReplace | 1<<kindScaleUp
)

func (s kindSet) contains(kind actionKind) bool { return s&(1<<kind) != 0 }

const (
	// causeWindow is how long after its effect on a service an action can cause another action.
	causeWindow sim.Time = 10 * 60_000
	// provisioningWindow is how long after a request for hosts their start is attributed to it.
	provisioningWindow sim.Time = 60 * 60_000
)

// listPossibleCauses returns the kinds of action that can bring about the reason of an action.
func listPossibleCauses(kind actionKind, reason model.Reason) kindSet {
	switch {
	case kind == kindMembershipPush:
		return provisioningKinds | 1<<kindScaleDown
	case kind == kindConfigRevert:
		return repairKinds | 1<<kindConfigPush
	case kind == kindScaleDown:
		return 1 << kindScaleUp
	case kind == kindScaleUp && (reason == model.ReasonUnreadyHosts || reason == model.ReasonWarmup):
		return repairKinds | pushKinds | 1<<kindScaleDown
	case kind == kindScaleUp:
		return 1 << kindScaleDown
	case !repairKinds.contains(kind) || reason == model.ReasonLost:
		return 0
	case reason == model.ReasonOverloaded:
		return repairKinds | pushKinds | 1<<kindScaleDown
	case reason == model.ReasonStarting || reason == model.ReasonCrashed:
		return repairKinds | pushKinds | 1<<kindScaleUp
	}
	return repairKinds
}

// actionReference identifies an action of a known kind. The zero value refers to none.
type actionReference struct {
	isSet   bool
	service int32
	time    sim.Time
}

// action is a controller action with, per kind, the latest action that contributed to it.
type action struct {
	activity *model.Activity
	service  int
	kind     actionKind
	causes   [actionKindCount]actionReference
}

// causeGraph derives the causes of one run's actions from its records, one service at a time.
type causeGraph struct {
	prepared *model.Prepared
	result   *model.Result
	actions  map[int][]action
}

func newCauseGraph(prepared *model.Prepared, result *model.Result) *causeGraph {
	return &causeGraph{prepared: prepared, result: result, actions: map[int][]action{}}
}

// listActions returns a service's actions in time order.
func (g *causeGraph) listActions(service int) []action {
	actions, found := g.actions[service]
	if !found {
		actions = linkActions(service, g.prepared.DecodeService(service, g.result.GetRecords(service)).Activities)
		g.actions[service] = actions
	}
	return actions
}

// findCause returns the action of the given kind that contributed to effect, or nil.
func (g *causeGraph) findCause(effect *action, kind actionKind) *action {
	reference := effect.causes[kind]
	if !reference.isSet {
		return nil
	}
	actions := g.listActions(int(reference.service))
	index := sort.Search(len(actions), func(index int) bool { return actions[index].activity.Time >= reference.time })
	for ; index < len(actions) && actions[index].activity.Time == reference.time; index++ {
		if actions[index].kind == kind {
			return &actions[index]
		}
	}
	return nil
}

// influence is the latest action of one kind that affected a service.
type influence struct {
	action actionReference
	// effectTime is when the action last affected the service: the reload of a push, or the start
	// of the requested hosts.
	effectTime sim.Time
	// pendingHostCount counts the requested hosts that have not started.
	pendingHostCount int
}

func linkActions(service int, activities []model.Activity) (actions []action) {
	var latest [actionKindCount]influence
	for index := range activities {
		activity := &activities[index]
		now := activity.Time
		switch {
		case activity.Kind == model.RecordReload:
			latest[kindMembershipPush] = influence{action: actionReference{true, int32(activity.Source), activity.SourceTime}, effectTime: now}
		case activity.Kind == model.RecordHostsStarted:
			for kind := range actionKindCount {
				if source := &latest[kind]; source.pendingHostCount > 0 && now-source.action.time <= provisioningWindow {
					source.effectTime, source.pendingHostCount = now, max(0, source.pendingHostCount-activity.HostCount)
				}
			}
		case activity.Kind.IsControllerAction():
			current := action{activity: activity, service: service, kind: actionKind(activity.Kind - model.RecordRestart)}
			possible := listPossibleCauses(current.kind, activity.Reason)
			for kind := range actionKindCount {
				if possible.contains(kind) && now-latest[kind].effectTime <= causeWindow {
					current.causes[kind] = latest[kind].action
				}
			}
			actions = append(actions, current)
			if current.kind == kindMembershipPush {
				continue // It affects the callers, which record a reload.
			}
			source := &latest[current.kind]
			source.action, source.effectTime = actionReference{true, int32(service), now}, now
			if provisioningKinds.contains(current.kind) {
				source.pendingHostCount += activity.HostCount
			}
		}
	}
	return actions
}

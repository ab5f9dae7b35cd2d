// Package permit answers the agents' requests with the rules of package plan, in the released protocol.
package permit

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// Request is an agent's request, with what the server knows of its sender.
type Request struct {
	*twinv1.PermitRequest
	Identity plan.Identity
	// Held is nil, or the result of DecodeHeldValues.
	Held *plan.Report
	// PathHalts are those that the answering server and the relay hold.
	PathHalts []*twinv1.Halt
}

// Grant is the result of a request.
type Grant struct {
	// Reply may be sent only once the ledger has accepted Report, unless that is nil.
	Reply  *twinv1.PermitReply
	Report *ledger.Report
	// UnknownHalts are held on the request's path, and are not in the ledger.
	UnknownHalts []*twinv1.Halt
}

// AnswerRequest answers one request. view must come from a linearizable read that began after the request arrived, and mirror be synced with it.
func AnswerRequest(mirror *records.Mirror, view *ledger.View, request Request, wallTime time.Time) (grant Grant, err error) {
	reply := &twinv1.PermitReply{RequestId: request.GetId(), Generation: request.GetGeneration()}
	grant.Reply = reply
	halts := grant.resolveHalts(mirror, view, request)
	// Of a request without an instance, only the halts count.
	if request.GetInstance() == "" {
		return grant, nil
	}
	report := newReport(request)
	report.Time = wallTime
	answer := mirror.State.AnswerReport(report)
	reply.Keys, reply.SecretKeys, reply.Challenge, reply.Behind = listKeys(report.OmitReportedKeys(answer.Keys)), listKeys(answer.Secrets), answer.Challenge, answer.IsBehind
	if answer.Write != nil {
		reply.Permit = newPermit(mirror, view, &answer, halts, wallTime)
	}
	if answer.Host != nil {
		report, err := mirror.EncodeAnswer(&answer)
		grant.Report = &report
		return grant, err
	}
	return grant, nil
}

// heldHalt is a halt that someone on a request's path holds.
type heldHalt struct {
	plan.Halt
	isCleared bool
}

// resolveHalts tells the agent which of its halts are cleared or overridden, and returns all halts that a permit must pass.
func (g *Grant) resolveHalts(mirror *records.Mirror, view *ledger.View, request Request) (halts []heldHalt) {
	for _, halt := range mirror.Halts {
		halts = append(halts, heldHalt{Halt: halt})
	}
	for index, halt := range slices.Concat(request.GetHalts(), request.PathHalts) {
		record, found := view.GetHalt(halt.GetId())
		if !found {
			record.ID, record.Rollout, g.UnknownHalts = halt.GetId(), halt.GetRollout(), append(g.UnknownHalts, halt)
		}
		halts = append(halts, heldHalt{records.ConvertHalt(record), record.IsCleared})
		if index >= len(request.GetHalts()) {
			continue
		}
		if record.IsCleared {
			g.Reply.ClearedHalts = append(g.Reply.ClearedHalts, halt.GetId())
		}
		for _, id := range record.RevertedRollouts {
			g.Reply.OverriddenHalts = append(g.Reply.OverriddenHalts, &twinv1.Halt{Id: halt.GetId(), Rollout: id})
		}
	}
	return halts
}

func newReport(request Request) *plan.Report {
	if request.Held == nil {
		request.Held = DecodeHeldValues(request.PermitRequest)
	}
	report := *request.Held
	report.Identity, report.Instance, report.DiskID = request.Identity, request.GetInstance(), request.GetDiskId()
	report.RequestID, report.Challenge, report.Error = request.GetId(), request.GetChallenge(), cmp.Or(report.Error, request.GetError())
	report.IsUpgradedDisk, report.WasAnswered = strings.HasPrefix(report.DiskID, twinv1.UpgradedDiskIDPrefix), request.GetWasAnswered()
	report.IsUnavailable, report.IsUnhealthy, report.Styles = request.GetUnavailable(), request.GetUnhealthy(), request.GetStyles()
	report.ReportsStyles = request.GetReportsStyles()
	for _, key := range slices.Sorted(maps.Keys(request.GetDottedNames())) {
		report.DottedNames = append(report.DottedNames, revision.Leaf{Path: revision.Path(key), DottedNames: request.GetDottedNames()[key]})
	}
	return &report
}

func listKeys(paths revision.Paths) (keys []string) {
	for _, path := range paths {
		keys = append(keys, string(path))
	}
	return keys
}

func listSources(rolloutIDs map[revision.Path]string) (sources []*twinv1.ValueSource) {
	for _, path := range slices.Sorted(maps.Keys(rolloutIDs)) {
		sources = append(sources, &twinv1.ValueSource{Path: string(path), Rollout: rolloutIDs[path]})
	}
	return sources
}

// newPermit returns nil if one of halts stops a source of the write.
func newPermit(mirror *records.Mirror, view *ledger.View, answer *plan.Answer, halts []heldHalt, wallTime time.Time) *twinv1.Permit {
	permit := &twinv1.Permit{Values: make(map[string]string, len(answer.Values)), IssuedUnixMs: wallTime.UnixMilli(), DottedNames: answer.DottedNames, Styles: answer.Styles}
	for _, path := range slices.Sorted(maps.Keys(answer.Values)) {
		permit.Values[string(path)] = answer.Values[path]
	}
	permit.Sources, permit.ReplacedSources = listSources(answer.Sources), listSources(answer.ReplacedSources)
	// A rollback restores the positions that the agent has stored.
	if permit.NestedKeys = listKeys(answer.Layout.NestedPaths); !answer.Write.IsReverse && len(answer.Layout.Orders) > 0 {
		permit.Orders = map[string]*twinv1.NameList{}
		for _, pointer := range slices.Sorted(maps.Keys(answer.Layout.Orders)) {
			permit.Orders[pointer] = &twinv1.NameList{Names: answer.Layout.Orders[pointer]}
		}
	}
	listed := cmp.Or(mirror.State.GetStage(answer.Stage), &plan.Stage{})
	owner := cmp.Or(listed.Rollout, answer.Write.GetFirstRollout())
	for _, source := range answer.Write.Sources {
		rollout, _ := mirror.State.GetRollout(source.Rollout)
		index, isNumbered := listed.Indexes[source.Rollout]
		// Rollout.StageCount omits the catch-ups that have preceded a revert.
		if (!isNumbered || source.IsReverse) && source.Rollout != "" && answer.Stage != "" {
			index = mirror.FindStageIndex(view, source.Rollout, answer.Stage)
		}
		// A value without a rollout is an earlier one of the hosts, so the agent restores its spelling.
		stage := &twinv1.PermitStage{
			Rollout: source.Rollout, Stage: uint32(index), Reverse: source.IsReverse || source.Rollout == "",
			CatchUp: answer.Stage == "" || rollout == nil || rollout.Status == plan.StatusRevertQueued, Merged: owner != "" && owner != source.Rollout,
		}
		for _, halt := range halts {
			if !halt.isCleared && halt.StopsSource(source) {
				return nil
			}
			if (halt.Rollout == "" || halt.Rollout == source.Rollout) && !slices.Contains(stage.ClearedHalts, halt.ID) {
				stage.ClearedHalts = append(stage.ClearedHalts, halt.ID)
			}
		}
		permit.Stages = append(permit.Stages, stage)
	}
	return permit
}

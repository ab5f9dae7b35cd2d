package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/fitting"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	rehearsalIDLength  = 16
	maxPartitionCount  = 1024
	maxScenarioCount   = 1000
	maxTimeoutSeconds  = 365 * 24 * 60 * 60
	maxSourceNameBytes = 4096
)

var (
	engineNames = []string{engine.Optimistic, engine.Conservative, engine.Sequential}
	priorities  = []api.Priority{api.PriorityUrgent, api.PriorityNormal, api.PriorityBatch}
)

// submission is a normalized request.
type submission struct {
	api.RehearsalRequest
	// isSealed is true for a change of the gate. If a key became secret after the change was stored, sealing
	// it again would give it a digest other than the one whose verdicts its rollout needs.
	isSealed bool
	// canFit is true for a user's change, once every server can apply a fit.
	canFit bool
	// teams holds the submitter's.
	teams []string
	// reviewed is the rehearsal whose bindings, and whose submitter's role, a new fit of its change keeps. It may be nil.
	reviewed *storedRequest
}

func (l *leaderState) submitRehearsal(r *http.Request) (rehearsalDocument, error) {
	request, err := decodeBody[api.RehearsalRequest](r)
	if err != nil {
		return rehearsalDocument{}, err
	}
	if err := normalizeRequest(&request); err != nil {
		return rehearsalDocument{}, err
	}
	if err := checkMayUpgradeControllers(getCaller(r), &request); err != nil {
		return rehearsalDocument{}, err
	}
	if request.Priority == api.PriorityUrgent {
		rules, err := l.readRules()
		if err = cmp.Or(err, rules.CheckUrgent(convertCaller(getCaller(r)))); err != nil {
			return rehearsalDocument{}, err
		}
	}
	id := getKeyDigest(r)[:rehearsalIDLength]
	if err := l.acceptNormalizedRehearsal(r.Context(), id, getCaller(r).Name, submission{RehearsalRequest: request, canFit: true}); err != nil {
		return rehearsalDocument{}, err
	}
	return l.describeRehearsal(r.Context(), id)
}

// acceptRehearsal is acceptNormalizedRehearsal for a request that the server itself makes.
func (l *leaderState) acceptRehearsal(ctx context.Context, id, submitter string, request api.RehearsalRequest) error {
	if err := normalizeGateRequest(&request); err != nil {
		return err
	}
	return l.acceptNormalizedRehearsal(ctx, id, submitter, submission{RehearsalRequest: request, isSealed: true})
}

// acceptNormalizedRehearsal validates and admits a normalized request, and records it in the ledger
// under id. It is idempotent by id.
func (l *leaderState) acceptNormalizedRehearsal(ctx context.Context, id, submitter string, request submission) error {
	var target api.Snapshot
	var policy *decodedPolicy
	var previous ledger.Rehearsal
	var isRetry bool
	err := l.readLedger(ctx, func(view *ledger.View) (err error) {
		if previous, isRetry = view.GetRehearsal(id); isRetry {
			return checkSameRequest(previous, request.RehearsalRequest)
		}
		if target, err = findSnapshot(view, request.Snapshot); err != nil {
			return err
		}
		request.canFit = request.canFit && view.HasVersion4()
		policy, err = l.readPolicy(view)
		return err
	})
	if err != nil {
		return err
	}
	if isRetry {
		return l.loadRehearsal(id)
	}
	if caller, _ := ctx.Value(callerKey{}).(ledger.Token); caller.Name == submitter {
		request.teams = caller.Teams
	}
	share := access.Caller{Name: submitter, Teams: request.teams}.GetShare()
	// Admission precedes validation, so that a refusal costs almost nothing.
	err = readScheduler(l, func(s *scheduler.Scheduler) error { return s.Reserve(share, request.Priority) })
	if err != nil {
		return err
	}
	defer l.updateScheduler(func(time.Time) { l.scheduler.Release(share, request.Priority) })
	target, err = l.selectRehearsedSnapshot(ctx, request.Snapshot, target)
	if err != nil {
		return err
	}
	record, err := l.buildRehearsal(ctx, request, target, policy)
	if err != nil {
		return err
	}
	record.ID, record.Submitter = id, submitter
	err = l.callLedger(ctx, func(ctx context.Context) error {
		accepted, err := l.ledger.AcceptRehearsal(ctx, id, record)
		return cmp.Or(err, checkSameRequest(accepted, request.RehearsalRequest))
	})
	if err != nil {
		return err
	}
	l.logger.Info("rehearsal accepted", "rehearsal", id, "submitter", submitter, "change", record.Change, "snapshot", record.Snapshot)
	return l.loadRehearsal(id)
}

// computeRequestDigest identifies the content of a normalized request.
func computeRequestDigest(request api.RehearsalRequest) string {
	request.ChangeFile = nil
	// Encoding fails only for a number that JSON cannot hold, and so that no decoded request has.
	encoded, _ := json.Marshal(request)
	return fmt.Sprintf("%x", sha256.Sum256(encoded))
}

// checkSameRequest refuses a request that reuses the ID of another, whose result would not answer it.
func checkSameRequest(accepted ledger.Rehearsal, request api.RehearsalRequest) error {
	record, err := decodeRehearsal(accepted)
	if err == nil && record.request.Digest != computeRequestDigest(request) {
		return api.Errorf(api.CodeConflict, "the %s was already used for rehearsal %s, whose request differs", api.RequestIDHeader, accepted.ID)
	}
	return err
}

// normalizeRequest checks the options, fills in defaults and parses ChangeFile into Change.
func normalizeRequest(request *api.RehearsalRequest) error {
	request.Priority = cmp.Or(request.Priority, api.PriorityNormal)
	request.Engine = cmp.Or(request.Engine, engine.Optimistic)
	switch {
	case request.Change != nil && request.ChangeFile != nil, request.Change == nil && request.ChangeFile == nil && request.Manifests == nil:
		return api.Errorf(api.CodeInvalidInput, "the request needs exactly one of change and change_file, or manifests")
	case !slices.Contains(priorities, request.Priority):
		return api.Errorf(api.CodeInvalidInput, "priority %.80q must be one of %q", request.Priority, priorities)
	case !slices.Contains(engineNames, request.Engine):
		return api.Errorf(api.CodeInvalidInput, "engine %.80q must be one of %q", request.Engine, engineNames)
	case request.Partitions < 0 || request.Partitions > maxPartitionCount:
		return api.Errorf(api.CodeInvalidInput, "partitions (%d) must be between 0 and %d", request.Partitions, maxPartitionCount)
	case request.Speed < 0:
		return api.Errorf(api.CodeInvalidInput, "speed (%v) must not be negative", request.Speed)
	case request.TimeoutSeconds < 0 || request.TimeoutSeconds > maxTimeoutSeconds:
		return api.Errorf(api.CodeInvalidInput, "timeout_seconds (%v) must be between 0 and %d", request.TimeoutSeconds, maxTimeoutSeconds)
	case max(len(request.Scenarios), len(request.ScenarioNames)) > maxScenarioCount:
		return api.Errorf(api.CodeInvalidInput, "a rehearsal has at most %d scenarios", maxScenarioCount)
	case request.ChangeFile == nil:
		return nil
	case len(request.ChangeFile.Name) > maxSourceNameBytes:
		return api.Errorf(api.CodeInvalidInput, "change_file.name exceeds %d bytes", maxSourceNameBytes)
	}
	change, err := spec.ParseChange(cmp.Or(request.ChangeFile.Name, "change_file"), []byte(request.ChangeFile.Text))
	request.Change = &change
	return err
}

// buildRehearsal validates a normalized request against its snapshot, and returns its ledger record.
func (s *Server) buildRehearsal(ctx context.Context, request submission, target api.Snapshot, policy *decodedPolicy) (record ledger.Rehearsal, err error) {
	scenarios, err := selectScenarios(request.RehearsalRequest, policy.required)
	if err = cmp.Or(err, checkModelVersion(target)); err != nil {
		return record, err
	}
	cached, err := s.topologies.getEntry(ctx, target.ID)
	if err != nil {
		return record, api.Errorf(api.CodeUnavailable, "read snapshot %s: %v", target.ID, err)
	}
	requestDigest := computeRequestDigest(request.RehearsalRequest)
	var bindings []manifest.Binding
	if m := request.Manifests; m != nil {
		if request.Change, bindings, err = manifest.ReviewObjects(m.Base, m.Head, m.ChangeFields, request.Change, &cached.topology.Fleet); err != nil {
			return record, err
		}
	}
	if err := cached.validator.ValidateChange(request.Change); err != nil {
		return record, err
	}
	if err := s.storeUpgradedControllers(ctx, cached.topology, request); err != nil {
		return record, err
	}
	if request.canFit {
		if request.Change, err = s.startFit(&cached.topology.Fleet, request.Change, policy.Envelope); err != nil {
			return record, err
		}
	} else {
		request.Change = cached.topology.Config.PinEnvelope(request.Change, policy.Envelope)
	}
	if !request.isSealed {
		if err := cmp.Or(cached.topology.Config.CheckNewChange(request.Change), cached.validator.CheckPrevious(request.Change),
			cached.validator.CheckEscapedKeys(request.Change)); err != nil {
			return record, err
		}
		request.Change, err = s.sealAllSecrets(ctx, &cached.topology.Config, request.Change)
		if err != nil {
			return record, err
		}
	}
	stored := storedRequest{
		Version: storedRequestVersion, Digest: requestDigest, IsFitting: request.canFit && fitting.CanAlterVerdict(request.Change, spec.ModeStaged),
		ChangeName: request.Change.Name, IsWide: !rehearsal.IsNarrow(&cached.topology.Fleet, request.Change),
		Author: request.Change.Author, PullRequest: request.Change.PullRequest, Teams: request.teams,
		HostCount: target.HostCount, BaseID: target.BaseID, CustomScenarios: map[string]storedScenario{},
		Priority: request.Priority, TimeoutSeconds: request.TimeoutSeconds, Options: request.RunOptions, Bindings: bindings,
	}
	if caller, _ := ctx.Value(callerKey{}).(ledger.Token); len(bindings) > 0 {
		stored.Role = api.Role(caller.Role)
	} else if request.reviewed != nil {
		stored.Bindings, stored.Role = request.reviewed.Bindings, request.reviewed.Role
	}
	record = ledger.Rehearsal{Change: request.Change.Digest(), Snapshot: target.ID}
	getResolver := sync.OnceValue(func() *scenario.Resolver { return scenario.NewResolver(&cached.topology.Fleet) })
	for _, selected := range scenarios {
		record.Scenarios = append(record.Scenarios, ledger.ScenarioReference{Name: selected.Name, Digest: selected.Digest})
		if _, isBuiltIn := getBuiltInScenarios().findDigest(selected.Digest); isBuiltIn {
			continue
		}
		if _, err := getResolver().ResolveFaults(&selected.definition, request.Change, nil); err != nil {
			return record, err
		}
		stored.CustomScenarios[selected.Digest] = storedScenario{Definition: selected.JSON, IsRelative: selected.IsRelative}
	}
	if stored.Change, err = json.Marshal(request.Change); err == nil {
		record.Request, err = json.Marshal(stored)
	}
	return record, err
}

// selectScenarios returns the scenarios that a request names, in the order of their definition.
func selectScenarios(request api.RehearsalRequest, available scenarioSet) (selected scenarioSet, err error) {
	if len(request.Scenarios) > 0 {
		if available, err = encodeScenarios(request.Scenarios); err != nil {
			return nil, err
		}
	}
	if len(request.ScenarioNames) == 0 {
		return available, nil
	}
	definitions := make([]spec.Scenario, len(available))
	byName := make(map[string]encodedScenario, len(available))
	for index, candidate := range available {
		definitions[index], byName[candidate.Name] = candidate.definition, candidate
	}
	definitions, err = spec.SelectScenarios(definitions, request.ScenarioNames)
	for _, definition := range definitions {
		selected = append(selected, byName[definition.Name])
	}
	return selected, err
}

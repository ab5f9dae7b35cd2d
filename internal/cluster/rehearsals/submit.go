package rehearsals

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/catalog"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/fitting"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// checkMayUpgradeControllers refuses a change with executables, which the workers would run, from anyone but an operator.
// The gate's own rehearsals repeat a change that has passed this check.
func checkMayUpgradeControllers(caller ledger.Token, request *api.RehearsalRequest) error {
	if request.Change != nil && len(request.Change.Controllers) > 0 && caller.Role != ledger.RoleOperator {
		return api.Errorf(api.CodeForbidden, "a change with `controllers` needs the role operator, and the token of %q has the role %s",
			caller.Name, caller.Role)
	}
	return nil
}

// storeUpgradedControllers stores a snapshot that references the change's uploaded executables. They are then
// replicated, backed up and kept for as long as the recording.
func (s *Service) storeUpgradedControllers(ctx context.Context, base *snapshot.Snapshot, request submission) error {
	processes := maps.Clone(request.Change.Controllers)
	// Only the change that undoes an upgrade names a stock controller.
	maps.DeleteFunc(processes, func(_ spec.ControllerName, process spec.ControllerProcess) bool {
		return request.isSealed && process.IsStock()
	})
	if len(processes) == 0 {
		return nil
	}
	for name, process := range processes {
		if process.Digest == "" {
			return api.Errorf(api.CodeInvalidInput, "controllers.%s has no digest; `twin rehearse` uploads the executable and sets it", name)
		}
	}
	_, err := s.catalog.DeriveSnapshot(ctx, base, snapshot.Mix{Controllers: processes})
	return err
}

const (
	maxPartitionCount  = 1024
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
	// isForGate and approvedRisks are the fields of rehearsalrecord.Request.
	isForGate     bool
	approvedRisks []ledger.Risk
	// teams holds the submitter's.
	teams []string
	// reviewed is the rehearsal whose bindings, and whose submitter's role, a new fit of its change keeps. It may be nil.
	reviewed *rehearsalrecord.Request
	// statedChange, unless it is empty, is the ledger.Rehearsal.StatedChange that a new fit keeps, also if a key has since become secret.
	statedChange string
}

// SubmitRehearsal accepts the caller's request as rehearsal id. It is idempotent by id.
func (s *Service) SubmitRehearsal(ctx context.Context, id string, request api.RehearsalRequest) (rehearsalrecord.Document, error) {
	if err := NormalizeRequest(&request); err != nil {
		return rehearsalrecord.Document{}, err
	}
	if err := checkMayUpgradeControllers(access.GetToken(ctx), &request); err != nil {
		return rehearsalrecord.Document{}, err
	}
	if request.Priority == api.PriorityUrgent {
		rules, rulesError := s.ledger.ReadRules()
		err := s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
			return cmp.Or(rulesError, rules.CheckUrgent(access.GetCaller(ctx), request.Change, len(view.ListHalts()) > 0))
		})
		if err != nil {
			return rehearsalrecord.Document{}, err
		}
	}
	if err := s.acceptNormalizedRehearsal(ctx, id, access.GetToken(ctx).Name, submission{RehearsalRequest: request, canFit: true}); err != nil {
		return rehearsalrecord.Document{}, err
	}
	return s.DescribeRehearsal(ctx, id)
}

// acceptRehearsal is acceptNormalizedRehearsal for a request that the server itself makes.
func (s *Service) acceptRehearsal(ctx context.Context, id string, needed GateRehearsal, request api.RehearsalRequest) error {
	if err := normalizeGateRequest(&request); err != nil {
		return err
	}
	return s.acceptNormalizedRehearsal(ctx, id, needed.Submitter, submission{RehearsalRequest: request, isSealed: true, isForGate: true, approvedRisks: needed.ApprovedRisks})
}

// acceptNormalizedRehearsal validates and admits a normalized request, and records it in the ledger
// under id. It is idempotent by id.
func (s *Service) acceptNormalizedRehearsal(ctx context.Context, id, submitter string, request submission) error {
	var target api.Snapshot
	var policy *replica.Policy
	var previous ledger.Rehearsal
	var isRetry bool
	err := s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) (err error) {
		if previous, isRetry = view.GetRehearsal(id); isRetry {
			return checkSameRequest(previous, request.RehearsalRequest)
		}
		if target, err = catalog.FindSnapshot(view, request.Snapshot); err != nil {
			return err
		}
		request.canFit = request.canFit && view.HasVersion4()
		policy, err = s.ledger.ReadPolicy(view)
		return err
	})
	if err != nil {
		return err
	}
	if isRetry {
		return s.dispatcher.LoadRehearsal(id)
	}
	if caller := access.GetToken(ctx); caller.Name == submitter {
		request.teams = caller.Teams
	}
	share := access.Caller{Name: submitter, Teams: request.teams}.GetShare()
	// Admission precedes validation, so that a refusal costs almost nothing.
	release, err := s.dispatcher.ReserveCapacity(share, request.Priority)
	if err != nil {
		return err
	}
	defer release()
	target, err = s.catalog.SelectRehearsedSnapshot(ctx, request.Snapshot, target)
	if err != nil {
		return err
	}
	record, err := s.buildRehearsal(ctx, submitter, request, target, policy)
	if err != nil {
		return err
	}
	record.ID = id
	err = s.ledger.CallWithTimeout(ctx, func(ctx context.Context) error {
		accepted, err := s.ledger.AcceptRehearsal(ctx, id, record)
		return cmp.Or(err, checkSameRequest(accepted, request.RehearsalRequest))
	})
	if err != nil {
		return err
	}
	s.logger.Info("rehearsal accepted", "rehearsal", id, "submitter", submitter, "change", record.Change, "snapshot", record.Snapshot)
	return s.dispatcher.LoadRehearsal(id)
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
	record, err := rehearsalrecord.Decode(accepted)
	if err == nil && record.Submission.Digest != computeRequestDigest(request) {
		return api.Errorf(api.CodeConflict, "the %s was already used for rehearsal %s, whose request differs", api.RequestIDHeader, accepted.ID)
	}
	return err
}

// NormalizeRequest checks the options, fills in defaults and parses ChangeFile into Change.
func NormalizeRequest(request *api.RehearsalRequest) error {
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
	case max(len(request.Scenarios), len(request.ScenarioNames)) > rehearsalrecord.MaxScenarioCount:
		return api.Errorf(api.CodeInvalidInput, "a rehearsal has at most %d scenarios", rehearsalrecord.MaxScenarioCount)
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
func (s *Service) buildRehearsal(ctx context.Context, submitter string, request submission, target api.Snapshot, policy *replica.Policy) (record ledger.Rehearsal, err error) {
	scenarios, err := scenarioset.Select(request.RehearsalRequest, policy.Required)
	if err = cmp.Or(err, catalog.CheckModelVersion(target)); err != nil {
		return record, err
	}
	cached, err := s.catalog.GetEntry(ctx, target.ID)
	if err != nil {
		return record, api.Errorf(api.CodeUnavailable, "read snapshot %s: %v", target.ID, err)
	}
	requestDigest := computeRequestDigest(request.RehearsalRequest)
	var bindings []manifest.Binding
	if m := request.Manifests; m != nil {
		if request.Change, bindings, err = manifest.ReviewObjects(m.Base, m.Head, m.ChangeFields, request.Change, &cached.Topology.Fleet); err != nil {
			return record, err
		}
	}
	if err := cached.Validator.ValidateChange(request.Change); err != nil {
		return record, err
	}
	if err := s.storeUpgradedControllers(ctx, cached.Topology, request); err != nil {
		return record, err
	}
	if request.canFit {
		if request.Change, err = s.startFit(&cached.Topology.Fleet, request.Change, policy.Envelope); err != nil {
			return record, err
		}
	} else {
		request.Change = cached.Topology.Config.PinEnvelope(request.Change, policy.Envelope)
	}
	if !request.isSealed {
		if err := cmp.Or(cached.Topology.Config.CheckNewChange(request.Change), cached.Validator.CheckPrevious(request.Change),
			cached.Validator.CheckEscapedKeys(request.Change)); err != nil {
			return record, err
		}
		request.Change, err = s.secrets.SealAllSecrets(ctx, &cached.Topology.Config, request.Change)
		if err != nil {
			return record, err
		}
	}
	stored := rehearsalrecord.Request{
		Version: rehearsalrecord.RequestVersion, Digest: requestDigest, IsFitting: request.canFit && fitting.CanAlterVerdict(request.Change, spec.ModeStaged),
		ChangeName: request.Change.Name, IsWide: !rehearsal.IsNarrow(&cached.Topology.Fleet, request.Change),
		Author: request.Change.Author, PullRequest: request.Change.PullRequest, Teams: request.teams, IsForGate: request.isForGate, ApprovedRisks: request.approvedRisks,
		HostCount: target.HostCount, BaseID: target.BaseID, CustomScenarios: map[string]rehearsalrecord.CustomScenario{},
		Priority: request.Priority, TimeoutSeconds: request.TimeoutSeconds, Options: request.RunOptions, Bindings: bindings,
	}
	if caller := access.GetToken(ctx); len(bindings) > 0 {
		stored.Role = api.Role(caller.Role)
	} else if request.reviewed != nil {
		stored.Bindings, stored.Role = request.reviewed.Bindings, request.reviewed.Role
	}
	record = ledger.Rehearsal{Submitter: submitter, Change: request.Change.Digest(), Snapshot: target.ID}
	record.StatedChange = cmp.Or(request.statedChange, request.Change.RemoveFit().Digest())
	if !request.isForGate {
		record.Proposers = stored.ListProposers(submitter)
	}
	getResolver := sync.OnceValue(func() *scenario.Resolver { return scenario.NewResolver(&cached.Topology.Fleet) })
	for _, selected := range scenarios {
		record.Scenarios = append(record.Scenarios, ledger.ScenarioReference{Name: selected.Name, Digest: selected.Digest})
		if _, isBuiltIn := scenarioset.GetBuiltIn().FindDigest(selected.Digest); isBuiltIn {
			continue
		}
		if _, err := getResolver().ResolveFaults(&selected.Definition, request.Change, nil); err != nil {
			return record, err
		}
		stored.CustomScenarios[selected.Digest] = rehearsalrecord.CustomScenario{Definition: selected.JSON, IsRelative: selected.IsRelative}
	}
	if stored.Change, err = json.Marshal(request.Change); err == nil {
		record.Request, err = json.Marshal(stored)
	}
	return record, err
}

package admission

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/rehearsals"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/cluster/secrets"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/configfile"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// checkReturns refuses a start whose rehearsal has omitted an envelope that the committed config of fleet would now need.
func (a *startAttempt) checkReturns(fleet *snapshot.Fleet) error {
	if len(a.change.Returns) == 0 {
		return nil
	}
	current, err := a.rehearsals.FindReturns(fleet, a.change)
	for _, service := range slices.Sorted(maps.Keys(a.change.Returns)) {
		rehearsed := a.change.Returns[service]
		found, isReturn := current[service]
		if err == nil && (!isReturn || !rehearsed.Covers(found)) {
			return api.Errorf(api.CodeGateRefused, "the change no longer returns service %s to the values and the measured effect of rollout %s; rehearse it again",
				service, rehearsed.Rollout)
		}
	}
	return err
}

// startAttempt gathers what the start of one rehearsed change needs. newStartAttempt, resolveStart and checkAdmission fill it, and change nothing.
type startAttempt struct {
	*Service
	request api.RolloutRequest
	change  *spec.Change
	// rehearsedEdits are those that the rehearsal's result shows, on rehearsedSnapshotID.
	rehearsedEdits      mix.Edits
	rehearsedSnapshotID string
	// admitted is nil until the request is queued.
	admitted *plan.Rollout
	// rehearse provides the verdicts that the start lacks.
	rehearse func(context.Context, rehearsals.GateRehearsal) (ids []string, err error)

	// edits and targets are those on the config of details.Snapshot. Only targets has secret values.
	edits   mix.Edits
	targets []plan.Target
	queued  plan.Request
	details records.Details

	// rules are those of the latest checkAdmission, which also completes proposal.
	rules    access.Rules
	proposal *access.Proposal
	// unverified holds the keys among proposal.Risks, and drift describes that of each target service with some.
	unverified []verdict.UnverifiedKey
	drift      map[string]string
	// judgedDrift and supersededHalts are the fields of plan.Start.
	judgedDrift     map[string][]plan.Difference
	supersededHalts map[string][]string
	// hasFinalRisks is true if unverified is from the snapshot of the start.
	hasFinalRisks bool
	locks         []plan.Lock
}

// newStartAttempt reads a passed rehearsal, and refuses any other.
func (s *Service) newStartAttempt(ctx context.Context, request api.RolloutRequest) (*startAttempt, error) {
	a := &startAttempt{Service: s, rehearse: s.rehearsals.RunGateRehearsal, request: request}
	var record *rehearsalrecord.Record
	err := s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) (err error) {
		record, err = rehearsalrecord.Read(view, request.Rehearsal)
		if err == nil {
			a.change, err = record.DecodeChange()
		}
		if err != nil {
			return err
		}
		a.proposal = rehearsalrecord.NewProposal(view, record)
		// Such a rehearsal may have a variant of the change, whose digest has no proposers.
		if record.Submitter == schema.GateActor {
			return api.Errorf(api.CodeGateRefused, "rehearsal %s is a step of a rollout, so it is neither approved nor started; rehearse its change again", record.ID)
		}
		err = cmp.Or(a.checkIntendedChange(ctx, view, record), view.CheckRehearsal(record.ID, record.Change, scenarioset.GetBuiltInReferences()))
		if _, isStored := view.GetSnapshot(record.Snapshot); err == nil && !isStored {
			return api.Errorf(api.CodeGateRefused, "snapshot %.12s was deleted; rehearse again", record.Snapshot)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	rehearsed, err := s.catalog.GetTopology(ctx, record.Snapshot)
	if err != nil {
		return nil, err
	}
	// The ledger cannot check this, because every release must apply an entry in the same way.
	if err := snapshot.CheckModelVersion(rehearsed.ID, rehearsed.Manifest.ModelVersion, "the cluster"); err != nil {
		return nil, api.Errorf(api.CodeGateRefused, "rehearsal %s has verdicts of model version %d; rehearse its change again",
			record.ID, rehearsed.Manifest.ModelVersion)
	}
	a.rehearsedSnapshotID, a.queued.Plan = rehearsed.ID, a.change.GetStages()
	a.queued.Incident = newIncident(request, a.change)
	a.details = records.Details{Rehearsal: record.ID, ChangeDigest: record.Change, ChangeName: a.change.Name, RehearsedSnapshot: record.Snapshot}
	a.rehearsedEdits, err = s.catalog.ResolveEdits(ctx, rehearsed, a.change)
	return a, err
}

// checkIntendedChange refuses unless the caller's digest is that of the rehearsed change, or of its file.
// The file has secret values where the change has references, and may leave its envelope to the policy.
func (a *startAttempt) checkIntendedChange(ctx context.Context, view *ledger.View, record *rehearsalrecord.Record) error {
	policy, err := a.ledger.ReadPolicy(view)
	if err != nil || a.request.Change == "" || a.request.Change == record.Change {
		return err
	}
	file, err := secrets.UnsealChange(ctx, view, a.change)
	if err != nil {
		return err
	}
	if file.RemoveFit().Digest() == a.request.Change {
		return nil
	}
	pinned := a.change.Envelope
	for _, stated := range []spec.Envelope{pinned, {CPUCost: pinned.CPUCost}, {StartupTime: pinned.StartupTime}, {}} {
		file.Envelope = stated
		completed := spec.Envelope{
			CPUCost: cmp.Or(stated.CPUCost, policy.Envelope.CPUCost), StartupTime: cmp.Or(stated.StartupTime, policy.Envelope.StartupTime),
		}
		if (stated == pinned || completed == pinned) && file.Digest() == a.request.Change {
			return nil
		}
	}
	return api.Errorf(api.CodeGateRefused, "change %.12s has no verdicts in rehearsal %s, which is of change %.12s: it was edited since; rehearse it again",
		a.request.Change, record.ID, record.Change)
}

// resolveStart fixes what the rollout pushes, which must be what the rehearsal showed.
func (a *startAttempt) resolveStart(ctx context.Context) error {
	pinned, _, err := a.catalog.ReadCurrentFleet(ctx)
	if err != nil {
		return err
	}
	if a.edits = a.rehearsedEdits; pinned.ID != a.rehearsedSnapshotID {
		a.edits, err = a.catalog.ResolveEdits(ctx, pinned.Snapshot, a.change)
	}
	if _, isInvalid := errors.AsType[*spec.InputError](err); err != nil && !isInvalid {
		return err
	}
	// A rollout that waits for locks expects their owners to replace its old values.
	mayHaveOtherOldValues := a.admitted != nil && a.admitted.WaitsForLocks
	if err = cmp.Or(err, a.rehearsedEdits.CheckUnchanged(&pinned.Config, a.edits, mayHaveOtherOldValues)); err != nil {
		return api.Errorf(api.CodeGateRefused, "the config has changed since rehearsal %s: %v; %s", a.request.Rehearsal, err, a.describeRemedyOfChangedConfig())
	}
	a.details.ApprovalKey = a.rehearsedEdits.ComputeApprovalKey(a.details.ChangeDigest)
	if mayHaveOtherOldValues && a.rehearsedEdits.CheckUnchanged(&pinned.Config, a.edits, false) != nil {
		a.details.ApprovalKey = a.edits.ComputeApprovalKey(a.details.ChangeDigest)
	}
	var policy *replica.Policy
	err = a.ledger.ReadWithTimeout(ctx, func(view *ledger.View) (err error) {
		var targetsError error
		policy, err = a.ledger.ReadPolicy(view)
		a.targets, targetsError = a.edits.BuildTargets(func(key string, value spec.Value) (spec.Value, error) { return secrets.UnsealValue(view, key, value) })
		return cmp.Or(err, targetsError, a.defineLayout(view, &pinned.Config), a.checkNotRepeated(view))
	})
	if err = cmp.Or(err, a.defineDetails(pinned.Snapshot), a.checkReturns(&pinned.Fleet)); err != nil {
		return err
	}
	a.queued.AcceptedServices = mix.ListAcceptedServices(&pinned.Fleet, a.change.Accept, a.targets)
	a.queued.AcceptedCallFactors = mix.ListAcceptedCallFactors(&pinned.Fleet, a.change.Accept, a.queued.AcceptedServices)
	a.details.UnmonitoredServices = a.hub.ListUnmonitoredServices(ctx, &policy.Policy, a.listServices())
	return nil
}

// describeRemedyOfChangedConfig does not advise to repeat a change that was pushed, because a factor would apply twice.
func (a *startAttempt) describeRemedyOfChangedConfig() string {
	remedy := "rehearse the change again"
	_ = a.ledger.ReadLocal(func(view *ledger.View) error { // The start is refused either way.
		rehearsal, _ := view.GetRehearsal(a.details.Rehearsal)
		pushed, err := records.FindRolloutAfter(view, rehearsal.ID, rehearsal.Change, rehearsal.AcceptedAt)
		if pushed != nil && pushed.Status == plan.StatusComplete {
			remedy = "rollout " + pushed.ID + " has pushed this change, and another rehearsal would apply it to the new values"
		}
		return err
	})
	return remedy
}

// ListServices returns the sorted services whose hosts get a value.
func (a *startAttempt) listServices() (services []string) {
	for _, target := range a.targets {
		if target.Service != "" {
			services = append(services, target.Service)
		}
	}
	return services
}

// defineLayout fills in where the rollout's keys belong in the hosts' files.
func (a *startAttempt) defineLayout(view *ledger.View, fleet *spec.FleetConfig) (err error) {
	a.queued.Layout = plan.Layout{}
	a.queued.Layout.Orders, err = secrets.UnsealOrder(view, a.change.Order)
	upgraded := fleet.UpgradeControllers(a.change)
	for _, key := range a.change.ListKeys() {
		if spec.IsBuiltInKey(key) && (upgraded.IsControllerSetting(key) || configfile.IsNestedInOrder(a.queued.Layout.Orders, key)) {
			a.queued.Layout.NestedPaths = a.queued.Layout.NestedPaths.Add(revision.Path(key))
		}
	}
	return err
}

// defineDetails fills in the details that follow from the snapshot on which the start is rehearsed.
func (a *startAttempt) defineDetails(topology *snapshot.Snapshot) error {
	details, config, services := &a.details, topology.Config.UpgradeControllers(a.change), a.listServices()
	details.Snapshot, details.Pusher, details.TargetHostCount = topology.ID, controller.PusherSettings{MaxErrorRate: controller.One}, 0
	details.Controllers = a.change.ListControllerDigests()
	for _, edits := range a.edits.GroupByService() {
		if edits.Service == "" {
			details.Controllers = append(details.Controllers, mix.ListReplacedExecutables(edits.Edits)...)
		}
	}
	details.IsUnmodelled = mix.IsUnmodelledChange(&topology.Config, a.change)
	for _, service := range topology.Services {
		if _, isTarget := slices.BinarySearch(services, service.Name); !isTarget {
			continue
		}
		previous, err := config.Resolve(service.Name, spec.Inferred{}, topology.ListCurrentEdits(service.Name, nil)...)
		if err != nil {
			return err
		}
		details.Pusher.MaxErrorRate = min(details.Pusher.MaxErrorRate, int64(previous.Pusher.MaxErrorRate))
		details.Pusher.AutoRollback = details.Pusher.AutoRollback || previous.Pusher.AutoRollback
		// One pusher stages all targets, so it has the first one's own settings.
		details.Pusher.Custom = cmp.Or(details.Pusher.Custom, controller.CustomSettings(previous.Pusher.Custom))
		for _, slot := range service.Slots {
			if slot.IsMember(topology.SampleCount-1) && a.change.TargetsHost(service.Name, topology.Zones[slot.Zone].Name) {
				details.TargetHostCount++
			}
		}
	}
	return nil
}

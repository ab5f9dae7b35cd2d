package admission

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"unicode"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/rehearsals"
	"github.com/kobaltline/twin/internal/cluster/rollouts"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/rehearsal/fitting"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

func checkIncidentText(request api.RolloutRequest) error {
	text := request.Incident
	switch {
	case text == "" && len(request.Halts) > 0:
		return api.Errorf(api.CodeInvalidInput, "halts needs an incident")
	case text != "" && (strings.TrimSpace(text) == "" || len(text) > maxReasonBytes || strings.ContainsFunc(text, unicode.IsControl)):
		return api.Errorf(api.CodeInvalidInput, "incident must be one line of 1 to %d bytes", maxReasonBytes)
	}
	return nil
}

// newIncident returns nil for an ordinary start.
func newIncident(request api.RolloutRequest, change *spec.Change) *plan.Incident {
	if request.Incident == "" {
		return nil
	}
	hasHostKey := slices.ContainsFunc(change.ListKeys(), func(key string) bool { return !verdict.IsLiveControllerKey(key) })
	return &plan.Incident{Text: request.Incident, Halts: request.Halts, HasOnlyControllerKeys: !hasHostKey && len(change.Controllers) == 0}
}

// checkHalts refuses a start under a halt that its incident, if any, does not override.
func (a *startAttempt) checkHalts(view *ledger.View) error {
	pending := &plan.Rollout{Request: a.queued}
	if a.queued.Incident == nil || a.admitted != nil {
		return rollouts.CheckNotHalted(view, pending)
	}
	for _, halt := range document.ListStoppingHalts(view, pending) {
		if !halt.AdmitsIncident() {
			return api.Errorf(api.CodeGateRefused, "halt %s by %s is in force until `twin rollout resume --all`; no incident is exempt from that of a restore or an alarm",
				halt.ID, halt.CreatedBy)
		}
		if !a.queued.Incident.OverridesHalt(records.ConvertHalt(halt)) {
			return api.Errorf(api.CodeGateRefused, "fleet-wide halt %s by %s is in force, and the incident does not name it; start again to override it too",
				halt.ID, halt.CreatedBy)
		}
	}
	return nil
}

// admitsIncident reports whether the start would be admitted as an incident that names all halts, and supersedes the owners of its keys.
func (a *startAttempt) admitsIncident(reader *document.Reader) bool {
	incident := *a
	incident.request.Supersede, incident.queued.Incident = true, &plan.Incident{}
	for _, halt := range reader.View.ListHalts() {
		incident.queued.Incident.Halts = append(incident.queued.Incident.Halts, halt.ID)
	}
	return incident.checkAdmission(reader) == nil
}

// shortenBakes follows passGate. It gives an incident the shortest of a few bakes with which its change passes, and returns the evidence of that.
func (a *startAttempt) shortenBakes(ctx context.Context) ([]plan.Rehearsed, error) {
	if a.queued.Incident == nil {
		return nil, nil
	}
	var minBake spec.Duration
	if err := a.ledger.ReadLocal(func(view *ledger.View) error {
		minBake = view.GetPolicyRules().MinBake
		return nil
	}); err != nil {
		return nil, err
	}
	for _, stages := range fitting.ListFasterStages(a.queued.Plan, minBake) {
		faster, isCovered := a.change.WithStages(stages), false
		_, err := a.rehearse(ctx, rehearsals.GateRehearsal{
			Change: faster, SnapshotID: a.details.Snapshot, Submitter: schema.GateActor, Attempt: a.queued.ID, NeedsRollback: true, IsIncident: true,
		})
		if err == nil {
			err = a.ledger.ReadWithTimeout(ctx, func(view *ledger.View) (err error) {
				isCovered, err = a.CoversVariant(view, a.details.Snapshot, a.details.ChangeDigest, faster.Digest())
				return err
			})
		}
		if err != nil {
			return nil, err
		}
		if isCovered {
			a.queued.Plan, a.details.FasterStages = stages, stages
			return []plan.Rehearsed{{Change: faster.Digest(), Snapshot: a.details.Snapshot}}, nil
		}
	}
	return nil, nil
}

// CoversVariant reports whether a variant of a started change has passed on the snapshot of the start, with no risk that the approval
// of that change does not name.
func (s *Service) CoversVariant(view *ledger.View, snapshotID, startedDigest, variantDigest string) (bool, error) {
	policy, err := s.ledger.ReadPolicy(view)
	if err != nil || view.CheckStartVerdicts(variantDigest, snapshotID, scenarioset.GetBuiltInReferences()) != nil {
		return false, err
	}
	approvedVerdicts, approvedKeys, approvedError := decodeEvidence(view.GetVerdicts(startedDigest, snapshotID), policy.Required)
	verdicts, keys, err := decodeEvidence(view.GetVerdicts(variantDigest, snapshotID), policy.Required)
	for index := range verdicts {
		if fitting.ExceedsMargin(verdicts[index]) && !fitting.ExceedsMargin(approvedVerdicts[index]) {
			return false, nil
		}
	}
	isNew := func(key verdict.UnverifiedKey) bool { return !slices.ContainsFunc(approvedKeys, key.HasSameRisk) }
	return !slices.ContainsFunc(keys, isNew), cmp.Or(approvedError, err)
}

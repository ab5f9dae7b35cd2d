package admission

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/cluster/rollouts"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/rehearsal/report"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	approvalLifetime = 24 * time.Hour
	maxReasonBytes   = 2000
	// cachedEvidenceCount exceeds the changes that are started or admitted at about the same time.
	cachedEvidenceCount = 64
)

// listApprovalReasons fills in what the start needs approved, and the valid approval. Unverified keys are known once all its verdicts pass.
func (a *startAttempt) listApprovalReasons(reader *document.Reader) error {
	a.approvalReasons, a.drift, a.queued.ApprovedDrift, a.details.Approval = nil, map[string]string{}, nil, nil
	if approval, found := reader.View.GetApproval(a.details.ApprovalKey); found && !time.Now().After(approval.ExpiresAt) {
		a.details.Approval = &approval
	}
	if len(a.change.Accept) > 0 {
		a.approvalReasons = []string{report.DescribeAcceptanceRisk(a.change.Accept[0])}
	}
	for _, service := range a.listServices() {
		var differences api.HostDifferences
		if reader.AddDrift(service, &differences); differences.DriftCount > 0 {
			a.drift[service] = differences.Drift[0].String()
		}
		// The admission refuses this drift unless it is approved, or is on hosts that have left the fleet.
		if len(reader.Mirror.State.ListDrift(service)) > 0 {
			a.queued.ApprovedDrift = append(a.queued.ApprovedDrift, service)
		}
	}
	policy, err := a.ledger.ReadPolicy(reader.View)
	if err != nil {
		return err
	}
	unverified, err := a.listUnverifiedKeys(reader.View, policy)
	if len(unverified) > 0 {
		first := unverified[0]
		a.approvalReasons = append(a.approvalReasons, fmt.Sprintf("key %s of %s is unverified: %s", first.Key, first.Service, strings.TrimSuffix(first.Reason, ".")))
	}
	a.details.IsVerified = len(a.approvalReasons) == 0
	return err
}

// evidenceKey identifies the verdicts that a start needs. Once they are saved, they never change.
type evidenceKey struct {
	changeDigest, snapshotID string
	policy                   *replica.Policy
}

func newUnverifiedKeyCache() *lru.Cache[evidenceKey, []verdict.UnverifiedKey] {
	cache, _ := lru.New[evidenceKey, []verdict.UnverifiedKey](cachedEvidenceCount) // Fails only for a size below 1.
	return cache
}

// listUnverifiedKeys returns nil until the change has passed on the snapshot of the start. It caches its result, because it runs under the mirror's mutex.
func (a *startAttempt) listUnverifiedKeys(view *ledger.View, policy *replica.Policy) ([]verdict.UnverifiedKey, error) {
	key := evidenceKey{a.details.ChangeDigest, a.details.Snapshot, policy}
	if unverified, isCached := a.unverifiedKeys.Get(key); isCached || !a.hasPassed(view, policy.Required) {
		return unverified, nil
	}
	saved := view.GetVerdicts(key.changeDigest, key.snapshotID)
	_, unverified, err := decodeEvidence(saved, policy.Required)
	if _, isComplete := saved[scenarioset.GetRollback().Digest]; isComplete && err == nil {
		a.unverifiedKeys.Add(key, unverified)
	}
	return unverified, err
}

// checkApproval refuses unless the approval covers drift, the services without signals, and every other reason.
func (a *startAttempt) checkApproval(view *ledger.View, drift map[string]string) error {
	approval, command := cmp.Or(a.details.Approval, &ledger.Approval{}), "`twin approve "+a.details.Rehearsal+" --reason TEXT`"
	for _, service := range slices.Sorted(maps.Keys(drift)) {
		if !slices.Contains(approval.DriftedServices, service) {
			return api.Errorf(api.CodeGateRefused, "service %s has drift: %s; an operator can keep it with `twin config adopt %[1]s`, or allow a push over it with %[3]s",
				service, drift[service], command)
		}
	}
	for _, service := range a.details.UnmonitoredServices {
		if !slices.Contains(approval.UnmonitoredServices, service) {
			return api.Errorf(api.CodeGateRefused, "no host of service %s has a series of the policy's signals, so its stages would miss failed requests; "+
				"add it to signals.exempt_services, or the start needs an operator's approval: %s", service, command)
		}
	}
	reasons := slices.Clone(a.approvalReasons)
	recording, _ := view.GetLatestRecording()
	if age, maxAge := time.Since(recording.RecordingEnd), view.GetPolicyRules().MaxSnapshotAge; age > maxAge.Standard() {
		reasons = append(reasons, fmt.Sprintf("the recording of snapshot %.12s is stale: it ended %v ago, and max_snapshot_age is %v, so store a new snapshot if you can",
			recording.ID, age.Round(time.Second), maxAge))
	}
	if a.details.Approval != nil || len(reasons) == 0 {
		return nil
	}
	if expired, found := view.GetApproval(a.details.ApprovalKey); found {
		reasons = append(reasons, "the approval by "+expired.ApprovedBy+" has expired")
	}
	return api.Errorf(api.CodeGateRefused, "%s; the start needs an operator's approval: %s", strings.Join(reasons, "; "), command)
}

// addApprovalScope lists every harm, unverified key, drift and lack of evidence that an approval would allow, and their services.
// The lines hold no elapsed time, because Admission.State is their digest.
func (a *startAttempt) addApprovalScope(reader *document.Reader, admission *api.Admission) error {
	policy, err := a.ledger.ReadPolicy(reader.View)
	if err != nil {
		return err
	}
	verdicts, unverified, err := a.readEvidence(reader.View, policy.Required)
	services := slices.Concat(access.ListRiskedServices(a.change, unverified), a.details.UnmonitoredServices, slices.Collect(maps.Keys(a.drift)))
	var lines []string
	addLines := func(prefix string, texts ...string) {
		for _, text := range texts {
			lines = append(lines, prefix+text)
		}
	}
	addLines("Harm to ", report.ListAcceptances(a.change.Accept, verdicts)...)
	addLines("An unverified key of ", report.ListUnverified(unverified)...)
	addLines("Stages without request signals of ", a.details.UnmonitoredServices...)
	for _, service := range slices.Sorted(maps.Keys(a.drift)) {
		var differences api.HostDifferences
		reader.AddDrift(service, &differences)
		prefix := fmt.Sprintf("A push over the drift of %s: ", service)
		for _, host := range differences.Drift {
			addLines(prefix, host.String())
		}
		if omittedCount := differences.DriftCount - len(differences.Drift); omittedCount > 0 {
			addLines(prefix, fmt.Sprintf("%d further hosts", omittedCount))
		}
	}
	if latest, _ := reader.View.GetLatestRecording(); time.Since(latest.RecordingEnd) > policy.MaxSnapshotAge.Standard() {
		lines = append(lines, fmt.Sprintf("A start although the recording is stale: it ended at %s, and max_snapshot_age is %v",
			latest.RecordingEnd.Format(time.RFC3339), policy.MaxSnapshotAge))
		services = append(services, access.ListChangedServices(a.change)...)
	}
	slices.Sort(services)
	admission.ApprovalScope, admission.ApprovalServices = lines, slices.Compact(services)
	return err
}

// hasPassed reports whether the change has a passing verdict of each required scenario on the snapshot of the start.
func (a *startAttempt) hasPassed(view *ledger.View, required scenarioset.Set) bool {
	saved := view.GetVerdicts(a.details.ChangeDigest, a.details.Snapshot)
	return !slices.ContainsFunc(required, func(scenario scenarioset.Scenario) bool { return saved[scenario.Digest].Result != ledger.ResultPass })
}

// readEvidence returns the change's verdicts for the required scenarios, and the unverified keys of those and of the rollback scenario.
// They are those on the snapshot of the start if it has passed there, and otherwise those of the rehearsal.
func (a *startAttempt) readEvidence(view *ledger.View, required scenarioset.Set) (verdicts []verdict.Verdict, unverified []verdict.UnverifiedKey, err error) {
	snapshotID := a.rehearsedSnapshotID
	if a.hasPassed(view, required) {
		snapshotID = a.details.Snapshot
	}
	return decodeEvidence(view.GetVerdicts(a.details.ChangeDigest, snapshotID), required)
}

// decodeEvidence is readEvidence for the saved verdicts of one change on one snapshot.
func decodeEvidence(saved map[string]ledger.Verdict, required scenarioset.Set) (verdicts []verdict.Verdict, unverified []verdict.UnverifiedKey, err error) {
	decodeVerdict := func(digest string) (decoded verdict.Verdict) {
		if stored, found := saved[digest]; found {
			err = cmp.Or(err, json.Unmarshal(stored.Canonical, &decoded))
		}
		return decoded
	}
	for index := range required {
		verdicts = append(verdicts, decodeVerdict(required[index].Digest))
	}
	unverified = verdict.Assess(verdicts).Unverified
	// The policy may omit the rollback scenario, which then exercises no key for the others.
	if part := decodeVerdict(scenarioset.GetRollback().Digest).Assessment; part != nil {
		for _, key := range part.Unverified {
			if !slices.Contains(unverified, key) {
				unverified = append(unverified, key)
			}
		}
	}
	return verdicts, unverified, err
}

func (s *Service) approveRehearsal(ctx context.Context, call rollouts.Call, id string, request api.ApprovalRequest) (api.Approval, error) {
	if err := cmp.Or(s.checkAdmissionState(ctx, call, id), checkReason(request.Reason)); err != nil {
		return api.Approval{}, err
	}
	a, err := s.newStartAttempt(ctx, api.RolloutRequest{Rehearsal: id})
	if err == nil {
		err = a.resolveStart(ctx)
	}
	if err == nil {
		err = s.rollouts.ReadDocuments(ctx, a.listApprovalReasons)
	}
	if err != nil {
		return api.Approval{}, err
	}
	driftedServices := slices.Sorted(maps.Keys(a.drift))
	for _, service := range driftedServices {
		if request.DriftOnly != nil && !slices.Contains(request.DriftOnly, service) {
			return api.Approval{}, api.Errorf(api.CodeGateRefused, "this would now also cover the drift of %s: %s", service, a.drift[service])
		}
	}
	approval := ledger.Approval{
		Rehearsal: a.request.Rehearsal, Reason: request.Reason, ApprovedBy: access.GetToken(ctx).Name,
		ExpiresAt: time.Now().Add(approvalLifetime).UTC(), DriftedServices: driftedServices, UnmonitoredServices: a.details.UnmonitoredServices,
	}
	err = s.ledger.CallWithTimeout(ctx, func(ctx context.Context) (err error) {
		approval, err = s.ledger.ApproveChange(ctx, call.RequestID, a.details.ApprovalKey, approval)
		return err
	})
	return api.Approval(approval), err
}

func checkReason(reason string) error {
	if strings.TrimSpace(reason) == "" || len(reason) > maxReasonBytes {
		return api.Errorf(api.CodeInvalidInput, "reason must have 1 to %d bytes", maxReasonBytes)
	}
	return nil
}

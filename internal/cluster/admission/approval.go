package admission

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/rehearsal/report"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	maxReasonBytes = 2000
	// cachedEvidenceCount exceeds the changes that are started or admitted at about the same time.
	cachedEvidenceCount = 64
	// maxDriftRiskCount bounds the risks of one service's drift in an approval.
	maxDriftRiskCount = 1000
)

// readProposal fills in the risks of the start and the valid approvals. The ledger checks those and the policy again when the start commits.
func (a *startAttempt) readProposal(reader *document.Reader) error {
	view := reader.View
	policy, err := a.ledger.ReadPolicy(view)
	if err != nil {
		return err
	}
	if a.unverified, err = a.listUnverifiedKeys(view, policy); err != nil {
		return err
	}
	proposal := *a.proposal
	a.rules, a.proposal = access.Rules{Access: policy.Access}, &proposal
	rehearsal, _ := view.GetRehearsal(a.details.Rehearsal)
	proposal.Proposers = slices.Compact(slices.Sorted(slices.Values(slices.Concat(proposal.Proposers, view.ListProposers(&rehearsal)))))
	proposal.Consents = view.ListConsents(a.details.ApprovalKey, time.Now())
	proposal.Risks = append(a.listDriftRisks(reader), access.ListRisks(a.change, a.unverified)...)
	for _, service := range a.details.UnmonitoredServices {
		proposal.Risks = append(proposal.Risks, ledger.Risk{Service: service, Kind: ledger.RiskUnmonitored})
	}
	if latest, _ := view.GetLatestRecording(); time.Since(latest.RecordingEnd) > policy.MaxSnapshotAge.Standard() {
		for _, service := range proposal.ChangedServices {
			proposal.Risks = append(proposal.Risks, ledger.Risk{Service: service, Kind: ledger.RiskStale})
		}
	}
	consents := a.rules.ListValidConsents(&proposal)
	a.details.Approval, a.details.IsVerified = summarizeConsents(consents), len(a.change.Accept) == 0 && len(a.unverified) == 0
	a.details.Premises = &ledger.Premises{PolicyRevision: policy.Revision, ApprovalKey: a.details.ApprovalKey}
	for _, consent := range consents {
		a.details.Premises.Consents = append(a.details.Premises.Consents, consent.ID)
	}
	return nil
}

// listDriftRisks fills in the drift. Each drifted value is a risk of its own, so no approval covers a later manual edit.
func (a *startAttempt) listDriftRisks(reader *document.Reader) (risks []ledger.Risk) {
	a.drift, a.judgedDrift, a.queued.ApprovedDrift = map[string]string{}, map[string][]plan.Difference{}, nil
	for _, target := range a.targets {
		drift := reader.Mirror.State.ListDrift(target.Service)
		if target.Service == "" || len(drift) == 0 {
			continue
		}
		// The admission refuses this drift unless it is approved, is on hosts that have left the fleet, or has the new values.
		a.queued.ApprovedDrift, a.judgedDrift[target.Service] = append(a.queued.ApprovedDrift, target.Service), slices.Clone(drift)
		var differences api.HostDifferences
		drift = slices.DeleteFunc(drift, func(difference plan.Difference) bool { return reader.Mirror.State.EndsDrift(&target, difference) })
		if reader.AddSelectedDrift(target.Service, drift, &differences); differences.DriftCount == 0 {
			continue
		}
		a.drift[target.Service] = differences.Drift[0].String()
		risks = append(risks, convertDrift(target.Service, drift)...)
	}
	return risks
}

// convertDrift returns a risk for each distinct value of each key. Above maxDriftRiskCount, it returns one for exactly that set of values.
func convertDrift(service string, drift []plan.Difference) (risks []ledger.Risk) {
	for _, difference := range drift {
		risks = append(risks, ledger.Risk{Service: service, Kind: ledger.RiskDrift, Key: string(difference.Path), Detail: fmt.Sprintf("%.8x", sha256.Sum256([]byte(difference.From)))})
	}
	slices.SortFunc(risks, func(a, b ledger.Risk) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Detail, b.Detail)) })
	if risks = slices.Compact(risks); len(risks) > maxDriftRiskCount {
		return []ledger.Risk{{Service: service, Kind: ledger.RiskDrift, Detail: document.ComputeState(risks)}}
	}
	return risks
}

// computeDriftDigest covers the drifted values that an approval's scope redacts or omits. It is empty without drift.
// The hashes of the operators' tokens are its key, so that a viewer cannot test guesses of a secret against it.
func computeDriftDigest(view *ledger.View, risks []ledger.Risk) string {
	risks = slices.DeleteFunc(slices.Clone(risks), func(risk ledger.Risk) bool { return risk.Kind != ledger.RiskDrift })
	if len(risks) == 0 {
		return ""
	}
	return document.ComputeState(view.ListPermanentOperators(), risks)
}

// summarizeConsents returns nil if there are none.
func summarizeConsents(consents []ledger.Consent) *ledger.Approval {
	if len(consents) == 0 {
		return nil
	}
	combined := consents[0]
	for _, consent := range consents[1:] {
		combined.Name, combined.Reason = combined.Name+", "+consent.Name, combined.Reason+"; "+consent.Reason
		combined.Risks = slices.Concat(combined.Risks, consent.Risks)
		if consent.ExpiresAt.Before(combined.ExpiresAt) {
			combined.ExpiresAt = consent.ExpiresAt
		}
	}
	return new(combined.GetApproval())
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

// selectEvidenceSnapshot returns the snapshot of the start if the change has passed there, and otherwise that of the rehearsal.
func (a *startAttempt) selectEvidenceSnapshot(view *ledger.View, required scenarioset.Set) string {
	if a.hasPassed(view, required) {
		return a.details.Snapshot
	}
	return a.rehearsedSnapshotID
}

// listUnverifiedKeys returns those on the result of selectEvidenceSnapshot. It caches them, because it runs under the mirror's mutex.
func (a *startAttempt) listUnverifiedKeys(view *ledger.View, policy *replica.Policy) ([]verdict.UnverifiedKey, error) {
	key := evidenceKey{a.details.ChangeDigest, a.details.Snapshot, policy}
	if !a.unverifiedKeys.Contains(key) {
		key.snapshotID = a.selectEvidenceSnapshot(view, policy.Required)
	}
	a.hasFinalRisks = key.snapshotID == a.details.Snapshot
	if unverified, isCached := a.unverifiedKeys.Get(key); isCached {
		return unverified, nil
	}
	saved := view.GetVerdicts(key.changeDigest, key.snapshotID)
	_, unverified, err := decodeEvidence(saved, policy.Required)
	if _, isComplete := saved[scenarioset.GetRollback().Digest]; isComplete && a.hasFinalRisks && err == nil {
		a.unverifiedKeys.Add(key, unverified)
	}
	return unverified, err
}

// checkOwners refuses unless the starter's credential and the policy still let it start. A description of the admission has no starter.
func (a *startAttempt) checkOwners(view *ledger.View) error {
	if a.details.Starter == nil {
		return nil
	}
	starter := a.rules.ResolveCaller(access.Caller(*a.details.Starter))
	a.details.Premises.TokenID = starter.Credential.TokenID
	if err := checkCredential(view, starter); err != nil {
		return err
	}
	if starter.Credential.Issuer != "" {
		a.details.IsProposer = starter.Role != api.RoleOperator
	}
	if a.queued.Incident != nil {
		if err := a.rules.CheckIncident(starter); err != nil {
			return err
		}
	}
	return a.rules.CheckOtherOwners(a.proposal, starter)
}

// checkApproval refuses unless an owner has approved each risk that is not of ignoredKind.
func (a *startAttempt) checkApproval(view *ledger.View, ignoredKind ledger.RiskKind) error {
	unapproved := slices.DeleteFunc(a.rules.ListUnapprovedRisks(a.proposal), func(risk ledger.Risk) bool {
		// The start's own rehearsal may verify the key. Owners are asked before a start spends one.
		return risk.Kind == ignoredKind || risk.Kind == ledger.RiskUnverified && !a.hasFinalRisks && !a.rules.HasTeams()
	})
	if len(unapproved) == 0 {
		return nil
	}
	var reasons []string
	for _, risk := range slices.CompactFunc(slices.Clone(unapproved), func(a, b ledger.Risk) bool { return a.Kind == b.Kind }) {
		reasons = append(reasons, a.describeRisk(view, risk))
	}
	for _, consent := range view.ListConsents(a.details.ApprovalKey, time.Time{}) {
		if time.Now().After(consent.ExpiresAt) {
			reasons = append(reasons, "the approval by "+consent.Name+" has expired")
		}
	}
	return api.Errorf(api.CodeGateRefused, "%s; %s: `twin approve %s --reason TEXT`", strings.Join(reasons, "; "), a.rules.DescribeMissingApproval(unapproved), a.details.Rehearsal)
}

func (a *startAttempt) describeRisk(view *ledger.View, risk ledger.Risk) string {
	switch risk.Kind {
	case ledger.RiskDrift:
		return fmt.Sprintf("service %s has drift: %s; an operator can keep it with `twin config adopt %[1]s`", risk.Service, a.drift[risk.Service])
	case ledger.RiskUnmonitored:
		return fmt.Sprintf("no host of service %s has a series of the policy's signals, so its stages would miss failed requests; add it to signals.exempt_services if that is intended", risk.Service)
	case ledger.RiskStale:
		recording, _ := view.GetLatestRecording()
		return fmt.Sprintf("the recording of snapshot %.12s is stale: it ended %v ago, and max_snapshot_age is %v, so store a new snapshot if you can",
			recording.ID, time.Since(recording.RecordingEnd).Round(time.Second), view.GetPolicyRules().MaxSnapshotAge)
	case ledger.RiskHarm:
		return report.DescribeAcceptanceRisk(a.change.Accept[slices.IndexFunc(a.change.Accept, func(entry spec.Acceptance) bool { return entry.Service == risk.Service })])
	}
	reason := "a verdict names only the first services of a key"
	if index := slices.IndexFunc(a.unverified, func(key verdict.UnverifiedKey) bool { return access.ConvertUnverifiedKey(key) == risk }); index >= 0 {
		reason = strings.TrimSuffix(a.unverified[index].Reason, ".")
	}
	return fmt.Sprintf("key %s of %s is unverified: %s", risk.Key, risk.Service, reason)
}

// addApprovalScope lists every harm, unverified key, drift and lack of evidence that an approval would allow, and their services.
// The lines hold no elapsed time, because Admission.State is their digest.
func (a *startAttempt) addApprovalScope(reader *document.Reader, admission *api.Admission) error {
	policy, err := a.ledger.ReadPolicy(reader.View)
	if err != nil {
		return err
	}
	verdicts, _, err := a.readEvidence(reader.View, policy.Required)
	var lines []string
	addLines := func(prefix string, texts ...string) {
		for _, text := range texts {
			lines = append(lines, prefix+text)
		}
	}
	addLines("Harm to ", report.ListAcceptances(a.change.Accept, verdicts)...)
	addLines("An unverified key of ", report.ListUnverified(a.unverified)...)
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
	if slices.ContainsFunc(a.proposal.Risks, func(risk ledger.Risk) bool { return risk.Kind == ledger.RiskStale }) {
		latest, _ := reader.View.GetLatestRecording()
		lines = append(lines, fmt.Sprintf("A start although the recording is stale: it ended at %s, and max_snapshot_age is %v",
			latest.RecordingEnd.Format(time.RFC3339), policy.MaxSnapshotAge))
	}
	admission.ApprovalScope, admission.ApprovalServices = lines, access.ListRiskedServices(a.proposal.Risks)
	return err
}

// hasPassed reports whether the change has a passing verdict of each required scenario on the snapshot of the start.
func (a *startAttempt) hasPassed(view *ledger.View, required scenarioset.Set) bool {
	saved := view.GetVerdicts(a.details.ChangeDigest, a.details.Snapshot)
	return !slices.ContainsFunc(required, func(scenario scenarioset.Scenario) bool { return saved[scenario.Digest].Result != ledger.ResultPass })
}

// readEvidence returns the change's verdicts for the required scenarios, and the unverified keys of those and of the rollback scenario.
func (a *startAttempt) readEvidence(view *ledger.View, required scenarioset.Set) (verdicts []verdict.Verdict, unverified []verdict.UnverifiedKey, err error) {
	return decodeEvidence(view.GetVerdicts(a.details.ChangeDigest, a.selectEvidenceSnapshot(view, required)), required)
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

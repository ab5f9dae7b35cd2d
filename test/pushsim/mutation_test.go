package pushsim

import (
	"flag"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/faults/plantedbug"
	"github.com/kobaltline/twin/test/testsupport"
)

var mutationSeedCount = flag.Int("mutation-seeds", 0, "build each mutation, and require that one of this many random histories or a named case fails")

// mutation removes one rule from internal/push, in a build overlay.
type mutation struct {
	name string
	// failingCase is empty if a random history must fail.
	failingCase string
	edits       []plantedbug.Replacement
}

func newMutation(name, file, original, replacement string) mutation {
	return mutation{name: name, edits: []plantedbug.Replacement{{File: file, Original: original, Replacement: replacement}}}
}

func (m mutation) addEdit(file, original, replacement string) mutation {
	m.edits = append(m.edits, plantedbug.Replacement{File: file, Original: original, Replacement: replacement})
	return m
}

// requireCase is for the rules of progress and of rare sequences, which no random history judges.
func (m mutation) requireCase(name string) mutation {
	m.failingCase = name
	return m
}

var mutations = []mutation{
	newMutation("rollback-keeps-unfinished-rollouts", "plan/write.go", "write.Target, write.IsReverse = committed, true", "write.IsReverse = true"),
	newMutation("steps-omit-the-committed-mix", "plan/mix.go", "if step.Kind != StepCatchUp {", "if step.Kind == StepStart || step.Kind == StepRevert {"),
	newMutation("stages-omit-the-live-mix", "plan/mix.go", "if step.Kind != StepStart {", "if step.Kind == StepCatchUp {"),
	newMutation("reverts-need-no-verdicts", "plan/end.go", "d.computeContext(rollout, targets) == rollout.EndContext", "true"),
	newMutation("permits-are-not-planned-again", "plan/write.go", "if write == nil || write.Scope != planned.Scope || write.Generation != planned.Generation || write.IsReverse != planned.IsReverse ||\n"+
		"\t\t!slices.Equal(write.Changes, planned.Changes) || !slices.Equal(write.Sources, planned.Sources) {", "if write == nil {"),
	newMutation("write-has-its-largest-budget", "plan/usage.go", "slices.ContainsFunc(write.Sources, exceedsBudget)",
		"!slices.ContainsFunc(write.Sources, func(source Source) bool { return !exceedsBudget(source) })").requireCase("catch-up-uses-other-rollouts-budget"),
	newMutation("rollbacks-deliver-halted-values", "plan/write.go", "|| view.hasHeldValue(change)", "|| true").requireCase("rollback-of-restoring-fix-writes-halted-value"),
	newMutation("permits-ignore-halts", "plan/write.go", "if s.isHalted(source) || ", "if ").addEdit("permit/permit.go", "!halt.isCleared && halt.StopsSource(source)", "false"),
	newMutation("incidents-exempt-all-rollouts", "plan/state.go", "slices.Contains(h.Incidents, source.Rollout) || ", "len(h.Incidents) > 0 || ").
		addEdit("../store/ledger/schema/halt.go", "slices.Contains(h.IncidentRollouts, rolloutID) || ", "len(h.IncidentRollouts) > 0 || "),
	newMutation("incidents-pass-halts-that-they-have-not-seen", "plan/incident.go", " && slices.Contains(i.Halts, halt.ID)", ""),
	newMutation("incidents-pass-a-restore", "../store/ledger/schema/halt.go", " && !IsRestoreHalt(h.GetHalt())", "").requireCase("incident-passes-no-halt-of-a-restore"),
	newMutation("drift-is-overwritten", "plan/desired.go", "return target.SetLeaves(kept...)", "return target.SetLeaves(kept[:0]...)"),
	newMutation("paths-are-not-locked", "plan/progress.go", "if isAhead && ", "if false && isAhead && "),
	newMutation("old-values-are-not-captured", "plan/start.go", ".Capture(leaves, votes, given)", ".Capture(nil, votes, given)").
		addEdit("plan/desired.go", "if v.ReconciledPaths.CoversAll(managed) {", "if true {"),
	newMutation("missed-own-values-are-overwritten", "plan/desired.go", "if v.ReconciledPaths.CoversAll(managed) {", "if true {"),
	newMutation("reverts-lose-late-edits", "plan/report.go", "if leaf.Path.Overlaps(change.Path) && ", "if false && ").requireCase("released-while-away"),
	newMutation("replaced-values-are-not-saved", "records/encode.go", "; answer.Write != nil && ", "; false && "),
	newMutation("permits-need-no-report-of-their-keys", "plan/report.go", "return !keys.Has(key) }", "return false }").requireCase("edit-after-the-request-voids-the-permit"),
	newMutation("forward-stages-take-hosts-that-are-behind", "plan/step.go", " || len(write.Sources) > 1 && host.presence == PresenceHealthy", "").
		requireCase("forward-stage-brings-no-missed-rollout-to-a-healthy-host"),
	newMutation("failed-catch-ups-continue", "plan/catchup.go", "if slices.Contains(health.FailedHosts, write.Host) {", "if false {").requireCase("catch-up-through-revert-skips-checks"),
	newMutation("unverified-hosts-get-secrets", "plan/desired.go", "if host.Trust != TrustUnverified {", "if true {"),
	newMutation("controllers-get-secrets", "plan/desired.go", "if view.IsController {", "if false {"),
	newMutation("controllers-join-stages", "plan/desired.go", "if !host.IsController {\n\t\t\tsummary.connected", "if true {\n\t\t\tsummary.connected"),
	newMutation("reimaged-hosts-join", "plan/report.go", "host.Own = previous.JoinNumber,", "host.Own = service.Number+1,"),
	newMutation("stages-start-without-rehearsed-hosts", "plan/stage.go", "if len(builder.writes) < len(step.Writes) {", "if len(builder.writes) == 0 {"),
	newMutation("mixes-omit-unconfirmed-writes", "plan/live.go", "len(hosts) > 0 && s.canAffectStep(", "false && s.canAffectStep(").requireCase("abort"),
	newMutation("rollbacks-void-no-rehearsal", "gate/queue.go", "e.rehearsal.hasMissedRollback = true", "").requireCase("rollback"),
	newMutation("adoptions-void-one-rehearsal", "gate/queue.go", "case done.modelDigest != g.state.DigestModel(e.step):", "case false:").requireCase("adoption"),
	newMutation("mixes-omit-earlier-stages", "gate/queue.go", "e.rehearsal.listAssumedSteps()...)", "e.rehearsal.listAssumedSteps()[:0]...)"),
	newMutation("steps-rely-on-stages-that-never-started", "gate/pipeline.go", "return !predecessor.hasStartedStage })", "return false })").
		addEdit("gate/pipeline.go", "return !predecessor.hasStartedStage && ", "return false && "),
	newMutation("bakes-are-skipped", "plan/health.go", "d.Progress.Clock-stage.PhaseStart-bake", "0*bake"),
	newMutation("bakes-start-before-permits-expire", "gate/gate.go", "case g.state.IsSettled(stage) || ", "case true || "),
	newMutation("service-limit-is-ignored", "plan/state.go", "MaxServicePercent: p.MaxServicePercent}", "MaxServicePercent: 100 * spec.One}").
		addEdit("../store/ledger/push_charge.go", "; total > limit {", "; false {"),
	newMutation("max-active-hosts-is-ignored", "records/mirror.go", "MaxActiveHosts: rules.MaxActiveHosts", "MaxActiveHosts: 1000").
		addEdit("../store/ledger/push_charge.go", "; charge.ActiveCount > 0 && ", "; false && "),
	newMutation("new-scenarios-are-ignored", "../store/ledger/push_decision.go", "v.checkVerdicts(rehearsed.Change, rehearsed.Snapshot, required)",
		"v.checkVerdicts(rehearsed.Change, rehearsed.Snapshot, nil)"),
	newMutation("coupled-steps-are-rehearsed-side-by-side", "plan/footprint.go", "return f.CanAffect(other) || other.CanAffect(f) || ", "return "),
	newMutation("commits-of-one-service-are-rehearsed-side-by-side", "plan/footprint.go", "return (f.changesCommitted && ", "return false && (f.changesCommitted && ").
		requireCase("completions-starve-no-revert"),
	newMutation("recordings-void-rehearsals-without-a-bound", "gate/queue.go", "const maxRepeatCount = 1", "const maxRepeatCount = 1000").requireCase("slow-stage-blocks-all-rollouts"),
	newMutation("new-disks-lose-host-specific-values", "plan/hostspecific.go", "balance <= 0 && ", "false && balance <= 0 && ").
		requireCase("new-disk-keeps-its-value-of-a-key-that-differs-on-every-host"),
	newMutation("images-keep-pushed-values", "plan/start.go", "service.AddPushedValues(values)", "").requireCase("new-disk-keeps-its-value-of-a-key-that-differs-on-every-host"),
	newMutation("reverts-spread-the-members-of-the-majority", "plan/desired.go", "if isRestored && ", "if false && isRestored && ").
		requireCase("host-that-missed-the-commit-gets-no-value-of-the-majority-from-the-revert"),
	newMutation("superseding-starts-keep-outdated-old-values", "gate/queue.go", "case g.countSuperseded(e) < ", "case false && g.countSuperseded(e) < ").
		requireCase("start-is-rehearsed-again-after-the-completion-of-what-it-supersedes"),
	newMutation("terminated-hosts-vote", "plan/start.go", " && d.state.hasVote(host)", "").requireCase("terminated-hosts-set-default"),
	newMutation("aborted-values-vote", "plan/start.go", "return !isAdoption || !isOwn", "return false && !isOwn").requireCase("start-makes-aborted-value-default"),
	newMutation("later-completions-end-missed-rollbacks", "plan/lastpush.go", "id == rollout.ID && status", "false && status").requireCase("seed-19"),
	newMutation("superseding-starts-skip-bakes", "plan/start.go", "if index < 0 || queued.Incident", "if true || queued.Incident").requireCase("superseding-retry-skips-last-bake"),
	newMutation("mixes-omit-further-controllers", "plan/live.go", "if index == 0 || ", "if true || ").requireCase("second-controller-agent-not-rehearsed"),
	newMutation("narrow-rollouts-always-go-first", "gate/queue.go", " && !g.wasOutOfOrder[e.claim.Service]", "").requireCase("narrow-and-wide-rollouts-take-turns"),
	newMutation("narrow-rollouts-never-go-first", "gate/queue.go", " && !g.wasOutOfOrder[e.claim.Service]", " && false").requireCase("narrow-and-wide-rollouts-take-turns"),
	newMutation("budgets-go-to-the-newest-claim", "gate/queue.go", "g.queue = append(g.queue, &entry{claim: claim, queuedAt: g.clock})",
		"g.queue = slices.Insert(g.queue, 0, &entry{claim: claim, queuedAt: g.clock})").requireCase("newer-rollouts-take-service-budget"),
	newMutation("kept-values-end-with-a-write", "plan/end.go", "kept.IsConfirmed = kept.IsConfirmed || ", "kept.IsConfirmed = false && kept.IsConfirmed || ").
		requireCase("kept-value-outlasts-a-later-rollout"),
	newMutation("reverts-leave-kept-values", "plan/end.go", "if kept.Origin == rolloutID {", "if false && kept.Origin == rolloutID {").
		requireCase("kept-value-ends-with-its-own-rollout"),
	newMutation("mixes-omit-kept-values", "plan/mix.go", "if !isManaged || ", "if true || !isManaged || ").
		requireCase("committed-mix-has-a-kept-value"),
	newMutation("originals-have-earlier-writes", "rollout/original.go", "if !otherPath.Overlaps(path) {", "if true || !otherPath.Overlaps(path) {").
		requireCase("moved-host-gets-no-pushed-member-back"),
	newMutation("host-specific-keys-get-defaults", "plan/hostspecific.go", ".ListValues(), false", ".ListValues(), true").
		requireCase("last-host-gives-a-key-no-default"),
	newMutation("first-stages-need-an-earlier-host", "plan/step.go", " || s.countPassedStages(rollout) == 0", " || false && s.countPassedStages(rollout) == 0").
		requireCase("reimaged-host-gets-the-first-stage"),
	newMutation("edited-writes-skip-bakes", "plan/health.go", "|| slices.ContainsFunc(write.Changes, isChanged) ||", "|| false && slices.ContainsFunc(write.Changes, isChanged) ||").
		requireCase("edit-before-the-report-skips-no-bake"),
	newMutation("removals-deliver-halted-parents", "plan/write.go", "(change.To == \"\" || ", "(true || change.To == \"\" || ").
		requireCase("removal-of-a-member-delivers-no-halted-parent"),
	newMutation("missing-leaves-are-missed-reverts", "plan/lastpush.go", "return isWithdrawn && v.hasHeldValue(change)", "return isWithdrawn && (true || v.hasHeldValue(change))").
		requireCase("missing-leaf-is-no-missed-revert"),
	newMutation("stages-hide-earlier-permits", "plan/live.go", "&& len(host.Permitted) > 0 {", "&& len(host.Permitted) > 0 && !(true && changes != nil) {").
		requireCase("stage-hides-no-earlier-permit"),
	newMutation("other-zones-keys-are-compared", "plan/desired.go", "{ return after.IsOwnedBy(path, l.rollout.ID) }", "{ return true && l.Paths.Covers(path) || after.IsOwnedBy(path, l.rollout.ID) }").
		requireCase("key-of-another-zone-stages-no-host-again"),
	newMutation("new-disks-own-unreported-values", "plan/report.go", "if hasNewDisk(report, previous) {\n\t\tisUnreported", "if false {\n\t\tisUnreported").
		requireCase("pushed-value-of-an-image-is-no-own-value"),
	newMutation("failed-writes-block-smaller-ones", "plan/write.go", "{ return slices.Equal(changes, write.Changes) }", "{ return slices.Equal(changes, write.Changes) || true && slices.Contains(changes, write.Changes[0]) }").
		requireCase("failed-write-blocks-no-smaller-one"),
}

var violationPattern = regexp.MustCompile(`seed \d+: .{0,100}|--- FAIL: \S+/\S+`)

// Without -mutation-seeds, this only checks that each mutation still applies.
func TestEachRemovedRuleFails(t *testing.T) {
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			overlay, err := plantedbug.WriteReplacements("../../internal/push", t.TempDir(), m.name, m.edits)
			if testsupport.RequireNoError(t, err); *mutationSeedCount == 0 {
				return
			}
			arguments := []string{"-run", "RandomHistories", "-failfast", "-seeds", fmt.Sprint(*mutationSeedCount)}
			if m.failingCase != "" {
				arguments = []string{"-run", "(PastBugs|Rules|Progress)/^" + m.failingCase + "$"}
			}
			output, _ := exec.Command("go", append([]string{"test", "-vet=off", "-overlay", overlay, "."}, arguments...)...).CombinedOutput()
			failures := violationPattern.FindAllString(string(output), -1)
			if len(failures) == 0 {
				t.Fatalf("nothing has failed: %.2000s", output)
			}
			t.Log(failures[len(failures)-1])
		})
	}
}

func TestCheckerImportsNothingOfTwin(t *testing.T) {
	output := testsupport.RequireValue(exec.Command("go", "list", "-deps", "./checker").Output())
	for dependency := range strings.FieldsSeq(string(output)) {
		if strings.HasPrefix(dependency, "github.com/kobaltline/twin") && !strings.HasSuffix(dependency, "/test/pushsim/checker") {
			t.Errorf("the checker depends on %s", dependency)
		}
	}
}

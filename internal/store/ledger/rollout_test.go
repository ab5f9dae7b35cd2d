package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
)

var (
	testBuiltIn      = BuiltInScenarios{Required: []ScenarioReference{{"no-fault", "1"}}, Rollback: ScenarioReference{"rollback", "2"}}
	testServiceSizes = map[string]int{"api": 8, "web": 4}
)

// stateMachine applies commands to an in-memory store, without replication.
type stateMachine struct {
	*testing.T
	store *storage.Store
	// wallTime is the proposer's clock.
	wallTime time.Time
}

func newStateMachine(t *testing.T, policy string) *stateMachine {
	store, err := storage.Open(storage.Options{Directory: "/ledger", FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	m := &stateMachine{T: t, store: store, wallTime: time.Unix(1_800_000_000, 0)}
	m.requireError(commitCommand(m, upgradeCommand, upgradeInput{}), nil)
	m.requireError(commitCommand(m, upgradeToVersion3Command, version3Input{}), nil)
	m.requireError(commitCommand(m, upgradeToVersion4Command, struct{}{}), nil)
	m.setPolicy(policy)
	m.requireError(commitCommand(m, addSnapshotCommand, addSnapshotInput{Snapshot: Snapshot{ID: "recording", RecordingEnd: m.wallTime}}), nil)
	return m
}

func (m *stateMachine) setPolicy(document string) {
	input, err := newSetPolicyInput(json.RawMessage(document), "operator")
	m.requireError(err, nil)
	m.requireError(commitCommand(m, setPolicyCommand, input), nil)
}

func commitCommand[Input, Output any](m *stateMachine, c command[Input, Output], input Input) error {
	entry, err := c.encodeEntry(supportedVersion, "", m.wallTime, input)
	m.requireError(err, nil)
	encoded, err := m.applyEncodedEntry(entry)
	m.requireError(err, nil)
	_, err = c.decodeOutcome(encoded)
	return err
}

func readState[Result any](m *stateMachine, read func(*View) Result) (result Result) {
	m.requireError(m.store.Read(func(reader *storage.Reader) error {
		result = read(&View{reader: reader})
		return nil
	}), nil)
	return result
}

func (m *stateMachine) requireError(err, expected error) {
	if !errors.Is(err, expected) {
		m.Helper()
		m.Fatalf("error = %v; expected %v", err, expected)
	}
}

func (m *stateMachine) getRollout(id string) *rollout.Rollout {
	return readState(m, func(view *View) *rollout.Rollout {
		r, _ := view.FindRollout(id)
		return r
	})
}

func (m *stateMachine) saveVerdict(start *RolloutStart, scenario ScenarioReference, canonical string) {
	key := VerdictKey{Change: start.Definition.ChangeDigest, Snapshot: start.Definition.Snapshot, Scenario: scenario.Digest}
	if result := m.saveVerdicts(VerdictReport{Verdict: Verdict{Key: key, Result: ResultPass, Canonical: []byte(canonical)}})[0]; result.Refusal != nil {
		m.Fatal(result.Refusal)
	}
}

// prepareStart records a passed rehearsal of a fleet-wide change. It sets the key that is the part of id
// before any hyphen to the string id. The rollback verdict is left to the caller.
func (m *stateMachine) prepareStart(id, plan string) RolloutStart {
	key, _, _ := strings.Cut(id, "-")
	change, err := spec.ParseChange("", fmt.Appendf(nil, "{services: all, set: {%s: %s}, rollout: %s}", key, id, plan))
	m.requireError(err, nil)
	services := []string{"api", "web"}
	start := RolloutStart{
		BuiltIn: testBuiltIn, CommittedRevision: readState(m, (*View).CommittedRevision),
		Edits:               []ServiceEdit{{services, []rollout.Setting{{Key: key, Value: rollout.NewValue(spec.Value(id))}}}},
		ApprovalRequirement: ApprovalRequirement{ApprovalKey: id},
		Definition: rollout.Definition{
			ID: id, Rehearsal: id, ChangeDigest: change.Digest(), Services: services, Stages: change.GetStages(), Snapshot: "derived-" + id,
			Keys: []string{key}, Pusher: controller.PusherSettings{AutoRollback: true},
		},
	}
	derived := Snapshot{ID: start.Definition.Snapshot, Parent: "recording", RecordingEnd: m.wallTime}
	m.requireError(commitCommand(m, addSnapshotCommand, addSnapshotInput{Snapshot: derived}), nil)
	m.requireError(commitCommand(m, acceptRehearsalCommand, Rehearsal{ID: id, Submitter: "ci", Change: change.Digest(), Snapshot: derived.ID, Scenarios: testBuiltIn.Required}), nil)
	m.saveVerdict(&start, testBuiltIn.Required[0], "verdict")
	m.requireError(commitCommand(m, finishRehearsalCommand, Completion{ID: id}), nil)
	return start
}

func (m *stateMachine) startRollout(id, plan string) RolloutStart {
	start := m.prepareStart(id, plan)
	m.saveVerdict(&start, testBuiltIn.Rollback, "verdict")
	m.requireError(commitCommand(m, startRolloutCommand, start), nil)
	return start
}

// buildProposal returns a current proposal. A host's service is the part of its name before the hyphen.
func (m *stateMachine) buildProposal(id string, action rollout.Action, hosts ...string) rollout.Proposal {
	r := m.getRollout(id)
	proposal := rollout.Proposal{
		Rollout: id, Action: action, ExpectedStage: r.CountStages(), ExpectedRevision: r.Revision, Recording: "recording", ServiceSizes: testServiceSizes,
	}
	for _, host := range hosts {
		service, _, _ := strings.Cut(host, "-")
		proposal.Hosts = append(proposal.Hosts, rollout.Member{Name: host, Service: service})
	}
	return proposal
}

func (m *stateMachine) commitProposal(proposal rollout.Proposal) error {
	mix := RehearsedMix{Snapshot: m.getRollout(proposal.Rollout).Snapshot, MixRevision: readState(m, (*View).MixRevision)}
	return commitCommand(m, advanceRolloutCommand, advanceRolloutInput{Proposal: proposal, Mix: mix, BuiltIn: testBuiltIn})
}

func (m *stateMachine) requireStage(id string, expected error, hosts ...string) {
	m.Helper()
	m.requireError(m.commitProposal(m.buildProposal(id, rollout.ActionStage, hosts...)), expected)
}

func (m *stateMachine) confirmHost(id, host string) {
	config := readState(m, func(view *View) rollout.HostConfig {
		config, _ := view.GetHostConfig(host)
		return config
	})
	config.Name, config.Revision = host, config.Revision+1
	update := rollout.HostUpdate{Config: config, Reports: []rollout.Report{{Rollout: id, IsApplied: true}}}
	m.requireError(commitCommand(m, updateHostsCommand, []rollout.HostUpdate{update}), nil)
}

// commitUpdates does what a server does before it sends the response of grant.
func (m *stateMachine) commitUpdates(grant *rollout.Grant) {
	entry := testsupport.RequireValue(updateHostsCommand.encodeEntry(supportedVersion, "", m.wallTime, grant.Updates))
	encoded := testsupport.RequireValue(m.applyEncodedEntry(entry))
	grant.VoidReplies(testsupport.RequireValue(updateHostsCommand.decodeOutcome(encoded)))
}

func TestLedgerRefusesProposalsThatExceedABudget(t *testing.T) {
	m := newStateMachine(t, `{"max_service_percent": 50, "max_stage_hosts": 5, "max_active_hosts": 6}`)
	m.startRollout("a", "[{budget: 1}, {budget: 100%}]")
	m.startRollout("b", "[{budget: 100%}]")
	m.requireStage("a", ErrGateRefused, "api-0", "web-0")
	m.requireStage("a", nil, "api-0")
	m.requireStage("a", ErrInvalid, "api-0")
	m.requireStage("a", ErrInvalid, "api-1", "api-1")
	// The unconfirmed api-0 stays charged to the service's budget and to the stage's.
	m.requireStage("a", ErrGateRefused, "api-1", "api-2", "api-3", "api-4")
	m.requireStage("a", ErrGateRefused, "api-1", "api-2", "api-3", "web-0", "web-1")
	m.requireStage("a", nil, "api-1", "api-2", "api-3")
	if hosts := readState(m, func(view *View) []string { return view.ListStageHosts("a", 1) }); !slices.Contains(hosts, "api-0") {
		t.Errorf("stage 1 lists %v; expected api-0 again", hosts)
	}
	m.requireStage("b", ErrGateRefused, "api-7")
	m.setPolicy(`{"max_service_percent": 50, "max_active_hosts": 5}`)
	m.requireStage("b", ErrGateRefused, "web-0", "web-1")
	m.requireError(m.commitProposal(m.buildProposal("a", rollout.ActionFinish)), ErrGateRefused)

	// An aborted stage stays charged until its permits have expired.
	m.requireError(commitCommand(m, abortRolloutCommand, Intervention{Rollout: "a"}), nil)
	m.requireStage("b", ErrGateRefused, "api-7")
	m.requireError(m.commitProposal(m.buildProposal("a", rollout.ActionFinish)), nil)
	m.requireStage("b", nil, "api-7")
}

func TestLedgerRefusesOutdatedProposals(t *testing.T) {
	m := newStateMachine(t, `{}`)
	m.startRollout("a", "[{budget: 2}]")
	first := m.buildProposal("a", rollout.ActionStage, "api-0")
	m.requireError(m.commitProposal(first), nil)
	m.requireError(m.commitProposal(first), ErrConflict)
	beforeReport := m.buildProposal("a", rollout.ActionStage, "api-1")
	m.confirmHost("a", "api-0")
	m.requireError(m.commitProposal(beforeReport), ErrConflict)
	m.requireError(commitCommand(m, addSnapshotCommand, addSnapshotInput{Snapshot: Snapshot{ID: "newer", RecordingEnd: m.wallTime}}), nil)
	m.requireStage("a", ErrConflict, "api-1")
}

func TestStartNeedsTheRollbackVerdictAndTheCommittedConfig(t *testing.T) {
	m := newStateMachine(t, `{}`)
	overtaken := m.prepareStart("a", "[{budget: 1}]")
	m.requireError(commitCommand(m, startRolloutCommand, overtaken), ErrGateRefused)
	m.saveVerdict(&overtaken, testBuiltIn.Rollback, "verdict")
	edited, withoutScenarios := overtaken, overtaken
	edited.Definition.ChangeDigest, withoutScenarios.BuiltIn.Required = "edited", nil
	m.requireError(commitCommand(m, startRolloutCommand, edited), ErrGateRefused)
	m.requireError(commitCommand(m, startRolloutCommand, withoutScenarios), ErrGateRefused)
	m.startRollout("c", "[{budget: 1}]")
	m.requireError(m.commitProposal(m.buildProposal("c", rollout.ActionFinish)), nil)
	started := m.startRollout("b", "[{budget: 1}]")
	m.requireError(commitCommand(m, startRolloutCommand, overtaken), ErrConflict)
	// An alarm closes the gate between two stages too.
	m.saveVerdict(&started, testBuiltIn.Rollback, "a different verdict")
	m.requireStage("b", ErrGateRefused, "api-0")
}

func TestDeletingARecordingTakesItsDerivedSnapshotsOnceUnused(t *testing.T) {
	m := newStateMachine(t, `{}`)
	m.startRollout("a", "[{budget: 1}]")
	m.requireError(commitCommand(m, deleteSnapshotCommand, "recording"), ErrConflict)
	m.requireError(commitCommand(m, abortRolloutCommand, Intervention{Rollout: "a"}), nil)
	m.requireError(commitCommand(m, deleteSnapshotCommand, "recording"), nil)
	if remaining := readState(m, (*View).ListSnapshots); len(remaining) > 0 {
		t.Errorf("snapshots = %+v", remaining)
	}
}

func TestRevertAfterAnAbortChargesTheUnconfirmedHostsAgain(t *testing.T) {
	m := newStateMachine(t, `{}`)
	m.startRollout("a", "[{budget: 2}]")
	m.startRollout("b", "[{budget: 2}]")
	m.requireStage("a", nil, "api-0", "api-1")
	m.requireError(commitCommand(m, revertRolloutCommand, Intervention{Rollout: "a"}), nil)
	m.requireStage("a", nil)
	m.requireError(commitCommand(m, abortRolloutCommand, Intervention{Rollout: "a"}), nil)
	m.requireError(m.commitProposal(m.buildProposal("a", rollout.ActionFinish)), nil)
	m.requireStage("b", nil, "api-7")
	m.requireError(commitCommand(m, revertRolloutCommand, Intervention{Rollout: "a"}), nil)
	m.requireStage("a", ErrGateRefused)
	held := map[string]*twinv1.HeldValue{"a": {Value: `"a"`, Written: new(`"a"`)}, "b": {}}
	batch := &twinv1.GrantPermitsRequest{Requests: []*twinv1.PermitRequest{
		{Host: "api-0", Service: "api", Instance: "first", Held: held}, {Host: "api-7", Service: "web", Instance: "second", Held: held},
	}}
	for index, reply := range readState(m, func(view *View) rollout.Grant { return rollout.GrantPermits(view, &rollout.Recording{}, nil, batch) }).Response.GetReplies() {
		if reply.GetPermit() != nil {
			t.Errorf("an uncharged host, or one that changed its service, has a permit: %v for %v", reply, batch.GetRequests()[index])
		}
	}
}

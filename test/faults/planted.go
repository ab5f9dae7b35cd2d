package faults

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/kobaltline/twin/test/faults/checker"
	"github.com/kobaltline/twin/test/faults/history"
	"github.com/kobaltline/twin/test/faults/plantedbug"
)

// plantedProgressTimeout is short, because a broken cluster may never recover.
const plantedProgressTimeout = 20 * time.Second

// PlantedBug is a deliberate defect that the harness must detect. It exists only in a build overlay.
type PlantedBug struct {
	Name          string
	ExpectedCheck history.Check

	planPattern string
	roundCount  int
	// edits are relative to internal/. They are nil for a bug that package plantedbug defines.
	edits []plantedbug.Replacement
}

func replaceText(file, original, replacement string) []plantedbug.Replacement {
	return []plantedbug.Replacement{{File: file, Original: original, Replacement: replacement}}
}

// PlantedBugs holds at least one bug for each promise.
var PlantedBugs = []PlantedBug{
	{"checkpoint-drops-events", history.CheckDeterminism, "worker/.*/kill", 20, // Most checkpoints have no batch in transit.
		replaceText("sim/timewarp/checkpoint.go", "wire.AppendWords(part, batch)", "wire.AppendWords(part, batch[:0])")},
	{"requested-pair-drops-measurements", history.CheckDeterminism, "worker/delegated-runs", 12,
		replaceText("cluster/worker/pair.go", "\toutput, outputErr :=", "\tcompared.Measurements = nil\noutput, outputErr :=")},
	{"fetched-control-has-no-digest", history.CheckDeterminism, "worker/delegated-runs", 12,
		replaceText("model/result_codec.go", "r.Digest[:])", "make([]byte, len(r.Digest)))")},
	{plantedbug.AcknowledgeEarly, history.CheckLinearizability, "server/unreplicated-writes", 48, nil}, // One round in ten loses a write.
	{plantedbug.SkipRecoveryBarrier, history.CheckLinearizability, "server/stale-majority", 3, nil},
	{plantedbug.SingleReply, history.CheckLinearizability, "server/stale-majority", 3, nil},
	{plantedbug.SkipReadIndex, history.CheckLinearizability, "server/.*/cut(-peers)?$", 1, nil},
	{"chunks-not-replicated", history.CheckChunks, "server/.*/empty-disk", 8,
		replaceText("store/ledger/snapshot.go", "replicator.Replicate(ctx, replicated, input.Epoch)", "func([]string) error { return nil }(replicated)")},
	{"partial-rehearsal-passes", history.CheckFalsePass, "worker/.*/pause", 2,
		replaceText("store/ledger/rehearsal.go", "= StatusIncomplete, completion.IncompleteReason", "= StatusPass, completion.IncompleteReason")},
	{"start-ignores-rehearsal", history.CheckGate, "worker/.*/pause", 10,
		replaceText("store/ledger/gate.go", "\tif rehearsal.Status != StatusPass {", "\tif found {\nreturn nil\n} else if rehearsal.Status != StatusPass {")},
	{"stage-ignores-policy", history.CheckGate, "worker/.*/delay", 20,
		replaceText("store/ledger/push_decision.go", "rehearsed.Snapshot, required)", "rehearsed.Snapshot, required[:0])")},
	{"stage-ignores-other-rollouts", history.CheckGate, "relay/one/delay", 15,
		replaceText("push/plan/mix.go", "config.Running = s.listRunningTargets(service, config.Hosts)", "config.Hosts, config.Unmanaged = nil, nil")},
	{"start-ignores-approval", history.CheckGate, "relay/one/delay", 15,
		replaceText("cluster/admission/approval.go", "if len(unapproved) == 0 {", "if true {")},
	{"approval-is-not-consumed", history.CheckGate, "relay/one/delay", 15,
		replaceText("store/ledger/push_rollout.go", "tx.consumeApprovals(key)", "_ = key")},
	{"budget-off-by-one", history.CheckBudget, "agent/one/kill", 2,
		slices.Concat(replaceText("push/plan/usage.go", "CountHosts(s.countTargetHosts(rollout))", "CountHosts(s.countTargetHosts(rollout)) + 1"),
			replaceText("push/plan/offer.go", "step.Budget.CountHosts(hostCount)", "step.Budget.CountHosts(hostCount) + 1"))},
	{"budgets-not-shared", history.CheckBudget, "relay/one/delay", 15,
		slices.Concat(replaceText("push/plan/usage.go", "if !stage.IsReleased {", "if false {"),
			replaceText("store/ledger/push_decision.go", "if decision.Charge != nil {\n", "if false {\n"))},
	{"agent-drops-halts", history.CheckHaltLatency, "relay/one/kill", 6,
		replaceText("push/agent/host.go", "notice != nil && h.machine.ReceiveNotice(notice)", "notice.GetCleared() && h.machine.ReceiveNotice(notice)")},
	{"permits-expire-late", history.CheckPermitExpiry, "agent/expired-permits", 12,
		replaceText("push/rollout/host.go", "PermitLifetime = 3 * time.Second", "PermitLifetime = 8 * time.Second")},
	{"agent-writes-another-value", history.CheckConfigFiles, "relay/one/delay", 4,
		replaceText("push/agent/service.go", "t.edit, t.editPermit = document.PrepareEdit(permit.GetValues(),",
			"values := proto.CloneOf(permit).GetValues()\nvalues[\"cpu_cost\"] = \"2\"\nt.edit, t.editPermit = document.PrepareEdit(values,")},
	{"hosts-never-catch-up", history.CheckFinalConfig, "agent/(return-under-halt|quarter/empty-disk)", 3,
		replaceText("push/plan/step.go", "if service.summary.hasCatchUp() && ", "if false && ")},
}

// realAgentChecks are the checks whose planted bugs need real agents.
var realAgentChecks = []history.Check{history.CheckPermitExpiry, history.CheckConfigFiles, history.CheckFinalConfig}

// Run builds twin from moduleDirectory with the bug, and runs the fault plans that expose it.
func (b PlantedBug) Run(ctx context.Context, moduleDirectory, outputDirectory string, seed uint64) (*checker.Report, error) {
	outputDirectory, err := filepath.Abs(outputDirectory)
	if err != nil {
		return nil, err
	}
	overlayPath, err := b.writeOverlay(moduleDirectory, outputDirectory)
	if err != nil {
		return nil, err
	}
	executable := filepath.Join(outputDirectory, "twin")
	build := exec.CommandContext(ctx, "go", "build", "-C", moduleDirectory, "-overlay", overlayPath, "-o", executable, "./cmd/twin")
	if output, err := build.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("go build: %w\n%s", err, output)
	}
	return RunLocal(ctx, Options{
		Executable: executable, OutputDirectory: outputDirectory, Seed: seed, ProgressTimeout: plantedProgressTimeout,
		ServerCount: 3, WorkerCount: 3, PlanPattern: b.planPattern, RoundCount: b.roundCount,
		HasRealAgents: slices.Contains(realAgentChecks, b.ExpectedCheck),
	})
}

func (b PlantedBug) writeOverlay(moduleDirectory, outputDirectory string) (string, error) {
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return "", err
	}
	if b.edits == nil {
		return plantedbug.WriteOverlay(moduleDirectory, outputDirectory, b.Name)
	}
	return plantedbug.WriteReplacements(filepath.Join(moduleDirectory, "internal"), outputDirectory, b.Name, b.edits)
}

package gate

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

var (
	firstSeed      = flag.Uint64("first-seed", 0, "seed of the first command sequence")
	seedCount      = flag.Int("seeds", 2, "number of random command sequences")
	operationCount = flag.Int("operations", 60, "number of commands in each sequence")
)

// pushedKeys are absent from the hosts at first. Each rollout gives one of them a number that no other uses.
var pushedKeys = []string{"mode", "first_load", "second_load"}

// propertyConfig gives each of pushedKeys an effect, because a mix has only the modelled values of single hosts.
var propertyConfig = strings.Replace(fleetConfig, "mode: {inert: true}", `mode: {effects: {cpu_cost: "1.0"}}`, 1)

// reload is what a host's reload command saw.
type reload struct {
	UnixNano int64                      `json:"time"`
	Config   map[string]json.RawMessage `json:"config"`
}

func (c *testCluster) readReloads(host string) (reloads []reload) {
	content, _ := os.ReadFile(filepath.Join(filepath.Dir(c.getConfigPath(host)), "reloads")) // A host may never reload.
	for decoder := json.NewDecoder(bytes.NewReader(content)); ; {
		var next reload
		if decoder.Decode(&next) != nil {
			return reloads
		}
		reloads = append(reloads, next)
	}
}

// stageRecord is a stage as the API showed it. The test keeps it, because a restore removes stages from the ledger.
type stageRecord struct {
	api.RolloutStage
	key, value                string
	isUnconfirmedAfterRestore bool
	dueAt                     time.Time
	// isLost is true if a restore removed the stage.
	isLost bool
	// candidate is the rehearsed mix by host and key, or nil if the stage has no passing verdict on one.
	candidate map[[2]string]string
}

// randomRun sends random commands to a cluster.
type randomRun struct {
	*testCluster
	random *rand.Rand
	// stages is keyed by the start time in Unix nanoseconds.
	stages     map[int64]stageRecord
	backupPath string
	counts     map[string]int
}

func TestEveryForwardStageHasPassingVerdictsForWhatTheHostsHold(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+uint64(*seedCount); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			r := &randomRun{
				testCluster: startCluster(t, localcluster.Options{}, services...), random: rand.New(rand.NewPCG(seed, 0)),
				stages: map[int64]stageRecord{}, counts: map[string]int{},
			}
			r.storeConnectedRecording()
			for index := 0; index < *operationCount || len(r.stages) < *operationCount/6; index++ {
				r.sendCommand(index)
				time.Sleep(time.Duration(r.random.IntN(400)) * time.Millisecond)
				r.recordStages()
			}
			r.stopPushing()
			r.checkAppliedValues()
			r.checkRehearsedMixes()
			t.Log(r.counts)
			for _, startedAt := range slices.Sorted(maps.Keys(r.stages)) {
				if stage := r.stages[startedAt]; t.Failed() {
					t.Logf("%s: %s %s=%s on %v; catch-up: %t; lost: %t", stage.StartedAt.Format(time.StampMilli), stage.Direction, stage.key, stage.value, stage.Hosts, stage.CatchUp, stage.isLost)
				}
			}
		})
	}
}

// storeConnectedRecording lets web call api, because a stage's mix has only the services that can affect its own.
func (r *randomRun) storeConnectedRecording() {
	r.recordingEnd = r.recordingEnd.Add(30 * time.Second)
	testsupport.RequireValue(r.Client.UploadSnapshot(r.Context(), snapshottest.New(r, snapshottest.Fleet{
		ConfigYAML: propertyConfig, SparesPerZone: 1, End: r.recordingEnd,
		Calls:    []snapshottest.Call{{Caller: "web", Callee: "api", Kind: snapshot.CallAsync, Share: 1}},
		Services: []snapshottest.Service{{Name: "api", HostCount: hostsPerService, CPU: 0.4}, {Name: "web", HostCount: hostsPerService, CPU: 0.4}},
	})))
}

func (r *randomRun) sendCommand(index int) {
	rollouts := testsupport.RequireValue(r.Client.ListRollouts(r.Context())).Rollouts
	roll := r.random.IntN(20)
	if roll < 7 || len(rollouts) == 0 {
		r.startRandomChange(index)
		return
	}
	id := rollouts[r.random.IntN(min(4, len(rollouts)))].ID
	switch roll {
	case 7:
		r.attemptCommand("rollout", "abort", id)
	case 8:
		r.attemptCommand("halt", id)
	case 9, 10:
		r.attemptCommand("rollout", "resume", id)
	case 11, 12, 13:
		r.attemptCommand("rollout", "revert", id)
	case 14, 15:
		r.storeConnectedRecording()
		r.counts["snapshot create"]++
	case 16, 17:
		r.attemptCommand("config", "adopt", services[r.random.IntN(len(services))])
	default:
		r.backUpOrRestore(index)
	}
}

// attemptCommand accepts a refusal, but no lack of an answer.
func (r *randomRun) attemptCommand(arguments ...string) {
	output := clustertest.RunCommand(r, r.Cluster, arguments...)
	if output.ExitCode > 2 {
		r.Fatalf("twin %q: %+v", arguments, output)
	}
	r.counts[fmt.Sprint(arguments[:min(2, len(arguments)-1)], " exit ", output.ExitCode)]++
}

func (r *randomRun) startRandomChange(index int) {
	targets := []string{"[api]", "[web]", "all"}[r.random.IntN(3)]
	edit := fmt.Sprintf("set: {%s: %d}", pushedKeys[r.random.IntN(len(pushedKeys))], index+1000*r.random.IntN(2))
	plan := fmt.Sprintf("rollout: [{budget: 1, bake: %dms}, {budget: 2, bake: 100ms}]", r.random.IntN(1000))
	id := r.rehearseChange("services: "+targets, edit, plan).ID
	r.attemptCommand("approve", "--reason=test", id)
	r.attemptCommand("rollout", "start", id, fmt.Sprint("--supersede=", r.random.IntN(2) == 0))
}

func (r *randomRun) backUpOrRestore(index int) {
	if r.backupPath == "" {
		r.backupPath = r.Directory.Join(fmt.Sprint("backup-", index))
		r.runCommand("backup", "create", r.backupPath)
		return
	}
	r.stopPushing()
	r.restoreBackup(r.backupPath)
	r.backupPath = ""
	r.counts["backup restore"]++
	// An operator resumes once the agents have confirmed the halt, and have had time to report their values.
	r.waitUntil("the agents confirm the halt", func() bool {
		halts := r.getStatus().Halts
		return len(halts) > 0 && !slices.ContainsFunc(halts, func(halt api.HaltProgress) bool { return halt.ConfirmedCount < len(r.agents) })
	})
	time.Sleep(rollout.PermitLifetime)
	for startedAt, record := range r.stages {
		record.isLost = true
		r.stages[startedAt] = record
	}
	for _, listed := range testsupport.RequireValue(r.Client.ListRollouts(r.Context())).Rollouts {
		for _, stage := range r.getRollout(listed.ID).Stages {
			record := r.stages[stage.StartedAt.UnixNano()]
			record.isLost = false
			record.isUnconfirmedAfterRestore = record.isUnconfirmedAfterRestore || stage.ConfirmedCount < stage.HostCount
			r.stages[stage.StartedAt.UnixNano()] = record
		}
	}
	r.runCommand("rollout", "resume", "--all")
}

// stopPushing ensures that no stage starts after the last one that the test has recorded.
func (r *randomRun) stopPushing() {
	r.runCommand("halt", "--all")
	r.recordStages()
}

func (r *randomRun) recordStages() {
	for _, listed := range testsupport.RequireValue(r.Client.ListRollouts(r.Context())).Rollouts {
		pushed := r.getRollout(listed.ID)
		for _, stage := range pushed.Stages {
			if _, isKnown := r.stages[stage.StartedAt.UnixNano()]; !isKnown {
				r.stages[stage.StartedAt.UnixNano()] = stageRecord{
					RolloutStage: stage, key: pushed.Edits[0].Key, value: string(*pushed.Edits[0].New), candidate: r.readCandidate(pushed, stage),
					dueAt: r.findDueTime(pushed, stage),
				}
			}
		}
	}
}

// readCandidate returns each host's values in the candidate run of a passed rehearsal on the snapshot of stage.
func (r *randomRun) readCandidate(pushed api.Rollout, stage api.RolloutStage) map[[2]string]string {
	rehearsals := testsupport.RequireValue(r.Client.ListRehearsals(r.Context(), "", 0)).Rehearsals
	index := slices.IndexFunc(rehearsals, func(listed api.RehearsalSummary) bool {
		// A catch-up has a change of its own.
		isOwn := listed.Change == pushed.Change || stage.CatchUp && listed.ChangeName == "catch-up of rollout "+pushed.ID
		return listed.Snapshot == stage.Snapshot && isOwn && listed.Status == api.StatusPass
	})
	if index < 0 || len(testsupport.RequireValue(r.Client.GetRehearsal(r.Context(), rehearsals[index].ID)).MissingRequired) > 0 {
		return nil
	}
	input := testsupport.RequireValue(r.Client.GetRehearsalInput(r.Context(), rehearsals[index].ID))
	fleet := testsupport.RequireValue(snapshot.OpenTopology(r.Context(), input.Snapshot, r.Client.FetchChunk))
	candidate := map[[2]string]string{}
	for _, service := range fleet.Services {
		for _, slot := range service.Slots {
			changeEdit, _ := fleet.GetChangeEdit(&input.Change, service.Name, &slot.Host)
			for _, edit := range append(fleet.ListCurrentEdits(service.Name, &slot.Host), changeEdit) {
				for _, key := range edit.ListKeys() {
					candidate[[2]string{slot.Name, key}] = string(edit.Set[key])
				}
			}
		}
	}
	return candidate
}

// checkAppliedValues requires an earlier rehearsed stage for each value that a host has ever loaded, and a rollback or a catch-up for each removal.
func (r *randomRun) checkAppliedValues() {
	for host := range r.agents {
		for _, loaded := range r.readReloads(host) {
			r.counts["reloads"]++
			for _, key := range pushedKeys {
				value, isRehearsed := string(loaded.Config[key]), false
				for startedAt, stage := range r.stages {
					isRehearsed = isRehearsed || startedAt < loaded.UnixNano && stage.candidate[[2]string{host, key}] == value && slices.Contains(stage.Hosts, host)
				}
				if value != "" && !isRehearsed {
					r.Errorf("host %s loaded %s = %s without a rehearsed stage", host, key, value)
				}
				if previous, _ := r.findValueAt(host, key, time.Unix(0, loaded.UnixNano-1)); value == "" && previous != "" && !r.hasRemovingStage(host, key, previous, loaded) {
					r.Errorf("host %s lost %s = %s without a rollback or a catch-up", host, key, previous)
				}
			}
		}
	}
}

// hasRemovingStage reports whether such a stage has listed host before loaded, and after the forward stage that gave it value.
func (r *randomRun) hasRemovingStage(host, key, value string, loaded reload) bool {
	isDelivered := false
	for _, startedAt := range slices.Sorted(maps.Keys(r.stages)) {
		stage := r.stages[startedAt]
		if startedAt >= loaded.UnixNano || !slices.Contains(stage.Hosts, host) {
			continue
		}
		if isDelivered && (stage.Direction == api.DirectionReverse || stage.CatchUp) {
			return true
		}
		isDelivered = isDelivered || stage.key == key && stage.value == value
	}
	return false
}

// checkRehearsedMixes compares the candidate of each forward stage with all hosts' files at its start.
func (r *randomRun) checkRehearsedMixes() {
	for _, stage := range r.stages {
		if stage.Direction != api.DirectionForward || stage.CatchUp {
			continue
		}
		r.counts["forward stages"]++
		for host := range r.agents {
			for _, key := range pushedKeys {
				expected, changedAt := r.findValueAt(host, key, stage.StartedAt)
				isListed := key == stage.key && slices.Contains(stage.Hosts, host)
				if isListed {
					expected = stage.value
				}
				switch rehearsed := stage.candidate[[2]string{host, key}]; {
				case rehearsed == expected:
					r.counts["values equal to the rehearsed ones"]++
				case !isListed && r.isAwaitingStage(host, key, rehearsed, changedAt, stage.StartedAt):
					r.counts["values of hosts that awaited a permit"]++
				case !isListed && r.isAwaitingWithdrawal(host, key, rehearsed, stage.StartedAt):
					r.counts["values of hosts that awaited another rollout's rollback"]++
				case !isListed && r.wasWithdrawnDuringRehearsal(stage, host, key, rehearsed):
					r.counts["values that a rollback withdrew during a stage's rehearsal"]++
				default:
					r.Errorf("the stage of %v was rehearsed with %s = %q on %s, whose file has %q", stage.StartedAt, key, rehearsed, host, expected)
				}
			}
		}
	}
}

// findValueAt returns the value that a host had loaded at a time, and since when.
func (r *randomRun) findValueAt(host, key string, at time.Time) (value string, changedAt time.Time) {
	for _, loaded := range r.readReloads(host) {
		if loaded.UnixNano <= at.UnixNano() && string(loaded.Config[key]) != value {
			value, changedAt = string(loaded.Config[key]), time.Unix(0, loaded.UnixNano)
		}
	}
	return value, changedAt
}

// isAwaitingStage reports whether the host had yet to apply an earlier stage that explains the rehearsed value. A rollback restores only one that the host has had.
// A restored ledger may await that of a host that has applied and reverted it since the backup.
func (r *randomRun) isAwaitingStage(host, key, rehearsed string, changedAt, now time.Time) bool {
	wasHeld := rehearsed == "" || slices.ContainsFunc(r.readReloads(host), func(loaded reload) bool { return string(loaded.Config[key]) == rehearsed })
	for _, stage := range r.stages {
		isPending := stage.StartedAt.Before(now) && (stage.StartedAt.After(changedAt) || stage.isUnconfirmedAfterRestore)
		isResult := stage.value == rehearsed
		if stage.Direction == api.DirectionReverse {
			isResult = !isResult && wasHeld
		}
		if isPending && isResult && stage.key == key && slices.Contains(stage.Hosts, host) {
			return true
		}
	}
	return false
}

// isAwaitingWithdrawal reports whether host had loaded nothing since the start of its reverse stage, and then loaded the rehearsed value.
func (r *randomRun) isAwaitingWithdrawal(host, key, rehearsed string, now time.Time) bool {
	reloads := r.readReloads(host)
	for startedAt, stage := range r.stages {
		next := slices.IndexFunc(reloads, func(loaded reload) bool { return loaded.UnixNano > startedAt })
		isPending := stage.StartedAt.Before(now) && next >= 0 && reloads[next].UnixNano > now.UnixNano()
		if isPending && stage.Direction == api.DirectionReverse && slices.Contains(stage.Hosts, host) && string(reloads[next].Config[key]) == rehearsed {
			return true
		}
	}
	return false
}

// wasWithdrawnDuringRehearsal reports whether a reverse stage replaced the rehearsed value on host after the gate can have planned stage.
// A rollback waits for no rehearsal, and also withdraws the keys of other running rollouts.
func (r *randomRun) wasWithdrawnDuringRehearsal(stage stageRecord, host, key, rehearsed string) bool {
	held, changedAt := r.findValueAt(host, key, stage.StartedAt)
	records := slices.DeleteFunc(slices.Collect(maps.Values(r.stages)), func(other stageRecord) bool {
		return !slices.Contains(other.Hosts, host) || !other.StartedAt.After(stage.dueAt) || !other.StartedAt.Before(changedAt)
	})
	isPushedSince := slices.ContainsFunc(records, func(other stageRecord) bool {
		return other.Direction == api.DirectionForward && other.key == key && other.value == held
	})
	return !isPushedSince && slices.ContainsFunc(records, func(other stageRecord) bool {
		replaced, _ := r.findValueAt(host, key, other.StartedAt)
		return other.Direction == api.DirectionReverse && (replaced == rehearsed || other.key == key && other.value == rehearsed)
	})
}

// findDueTime returns the end of the previous stage, or of the last halt before stage if that is later.
func (r *randomRun) findDueTime(pushed api.Rollout, stage api.RolloutStage) time.Time {
	times := []time.Time{pushed.StartedAt}
	if stage.Index > 0 {
		times = append(times, pushed.Stages[stage.Index-1].StartedAt, pushed.Stages[stage.Index-1].ReleasedAt)
	}
	for _, event := range testsupport.RequireValue(client.Call[api.History](r.Context(), r.Client, http.MethodGet, "/v1/history?rollout="+pushed.ID, nil)).Events {
		if event.Action == "resumed" && event.Time.Before(stage.StartedAt) {
			times = append(times, event.Time)
		}
	}
	return slices.MaxFunc(times, time.Time.Compare)
}

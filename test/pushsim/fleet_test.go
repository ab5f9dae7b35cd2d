package pushsim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

var (
	serial = []checker.PlanStep{{Budget: 1, Bake: 4}}
	atOnce = []checker.PlanStep{{Budget: 4, Bake: 4}}
	// absentHosts are those of six that the scripted cases cut off.
	absentHosts = []string{"h2", "h3", "h4", "h5"}
)

// fleet is a world without faults for a scripted case, whose every write the checker judges. Its hosts h0, h1, ... are of service web.
type fleet struct{ *world }

// parseDocument reads "key=value key=value". A key without a value is absent.
func parseDocument(text string) checker.Document {
	document := checker.Document{}
	for field := range strings.FieldsSeq(text) {
		key, value, _ := strings.Cut(field, "=")
		document[key] = value
	}
	return document
}

func newFleet(t *testing.T, image string, hostCount int) fleet {
	f := fleet{newWorld(t, 0, false, map[string]string{"web": "a", "api": "a", "batch": "b"})}
	for index := range hostCount {
		f.addHost(checker.Host{Name: fmt.Sprint("h", index), Service: "web", Zone: zones[index%2]}, parseDocument(image))
	}
	f.advanceTime(5)
	t.Cleanup(func() {
		if f.hasViolation() {
			t.Error(f.check.GetViolation())
		}
		if t.Failed() {
			t.Log("\n" + f.formatLog())
		}
	})
	return f
}

func (f fleet) addWebHost(name, image string) *agent {
	return f.addHost(checker.Host{Name: name, Service: "web", Zone: zones[0]}, parseDocument(image))
}

func newChange(id, values string, steps []checker.PlanStep, zone string) checker.Change {
	change, document := checker.Change{ID: id, Services: []string{"web"}, Plan: steps}, parseDocument(values)
	for _, path := range slices.Sorted(maps.Keys(document)) {
		change.Edits = append(change.Edits, checker.Edit{Path: path, Value: document[path], Zone: zone})
	}
	return change
}

func (f fleet) startChange(change checker.Change) {
	f.t.Helper()
	testsupport.RequireNoError(f.t, f.queueRollout(change, plan.Request{ApprovedDrift: change.Services}))
	f.waitUntil("the start of "+change.ID, func() bool { return f.statuses[change.ID] != plan.StatusQueued })
	if f.statuses[change.ID] == plan.StatusRefused {
		f.t.Fatalf("the start of %s was refused", change.ID)
	}
}

func (f fleet) startValues(id, values string, steps []checker.PlanStep) {
	f.t.Helper()
	f.startChange(newChange(id, values, steps, ""))
}

// pushValues waits until twin is idle, which need not be the rollout's completion.
func (f fleet) pushValues(id, values string, steps []checker.PlanStep) {
	f.t.Helper()
	f.startValues(id, values, steps)
	f.waitUntilIdle()
}

func (f fleet) pushToZone(id, values, zone string) {
	f.t.Helper()
	f.startChange(newChange(id, values, atOnce, zone))
	f.waitUntilIdle()
}

func (f fleet) waitUntilIdle() {
	f.t.Helper()
	if !f.runUntilIdle() {
		f.t.Fatal("the stages do not end")
	}
}

func (f fleet) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for range 600 {
		if condition() {
			return
		}
		f.advanceTime(1)
	}
	f.t.Fatal("timeout while waiting for " + description)
}

// countHolders counts the files that have all of values.
func (f fleet) countHolders(values string) (count int) {
	for _, a := range f.agents {
		expected := parseDocument(values)
		if !slices.ContainsFunc(slices.Collect(maps.Keys(expected)), func(leaf string) bool { return a.file[leaf] != expected[leaf] }) {
			count++
		}
	}
	return count
}

func (f fleet) waitForHolders(values string, count int) {
	f.t.Helper()
	f.waitUntil(fmt.Sprint(count, " hosts with ", values), func() bool { return f.countHolders(values) >= count })
}

func (f fleet) requireHolders(values string, expected int) {
	f.t.Helper()
	testsupport.AssertEqual(f.t, "hosts with "+values, f.countHolders(values), expected)
}

// requireFiles waits until twin is idle. exceptions holds pairs of a list of host names and their file.
func (f fleet) requireFiles(expected string, exceptions ...string) {
	f.t.Helper()
	f.waitUntilIdle()
	for _, a := range f.agents {
		text := expected
		for pair := range slices.Chunk(exceptions, 2) {
			if slices.Contains(strings.Fields(pair[0]), a.Name) {
				text = pair[1]
			}
		}
		testsupport.AssertEqual(f.t, "file of "+a.Name, a.file, parseDocument(text))
	}
}

func (f fleet) requireStatus(id string, expected plan.Status) {
	f.t.Helper()
	testsupport.AssertEqual(f.t, "status of "+id, f.statuses[id], expected)
}

func (f fleet) revertRollouts(ids ...string) {
	f.t.Helper()
	for _, id := range ids {
		testsupport.RequireNoError(f.t, f.revertRollout(id))
		f.waitUntilIdle()
		f.requireStatus(id, plan.StatusReverted)
	}
}

func (f fleet) requireRefusedRevert(id string) {
	f.t.Helper()
	_ = f.revertRollout(id)
	f.waitUntilIdle()
	f.requireStatus(id, plan.StatusComplete)
}

func (f fleet) setHostsConnected(isConnected bool, names ...string) {
	for _, name := range names {
		f.findAgent(name).setConnected(isConnected)
	}
}

func (f fleet) editHosts(path, value string, names ...string) {
	for _, name := range names {
		f.findAgent(name).editFile(path, value)
	}
	f.advanceTime(2)
}

// failRehearsalsOf makes the mixes fail that newly have exactly values.
func (f fleet) failRehearsalsOf(values string) {
	f.failsRehearsal = func(_ string, document checker.Document) bool { return maps.Equal(document, parseDocument(values)) }
}

// listWriteTimes returns those after since, of the named host or of all.
func (f fleet) listWriteTimes(since int, name string) (times []int) {
	for _, entry := range f.log {
		if entry.kind == "write" && entry.time > since && (name == "" || name == entry.subject) {
			times = append(times, entry.time)
		}
	}
	return times
}

func (f fleet) requireDriftedHosts(expected string) {
	f.t.Helper()
	var names []string
	for _, difference := range f.getState().ListDrift("web") {
		names = append(names, difference.Host)
	}
	testsupport.AssertEqual(f.t, "drifted hosts", strings.Join(slices.Compact(names), " "), expected)
}

func (f fleet) requireCommitted(expected string) {
	f.t.Helper()
	committed := f.getState().GetService("web").Committed
	testsupport.AssertEqual(f.t, "committed scopes", committed.ListScopes(), []revision.Scope{{}})
	testsupport.AssertEqual(f.t, "committed config", convertValues(committed.SelectConfig(revision.Scope{}).ListValues()), parseDocument(expected))
}

func newValues(text string) revision.Values {
	var leaves []revision.Leaf
	for path, value := range parseDocument(text) {
		leaves = append(leaves, revision.Leaf{Path: revision.Path(path), Value: revision.Value(encodeValue(value))})
	}
	return revision.NewValues(leaves...)
}

// runCases runs each case as a parallel subtest.
func runCases(t *testing.T, cases map[string]func(t *testing.T)) {
	for name, run := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t)
		})
	}
}

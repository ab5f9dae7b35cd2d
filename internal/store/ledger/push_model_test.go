package ledger

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/configfile"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

var pushModelSeedCount = flag.Int("push-model-seeds", 30, "number of seeded histories that are compared with the model of the hosts' files")

var (
	modelImages = []string{
		`{"db":{"pool":{"max":1,"min":9},"host":1},"mode":1}`, `{"other":9}`, `{"db":{"user":9}}`, `{"db":{"pool":{"max":1}},"mode":2}`,
	}
	modelLeafKeys = []string{"db.pool.max", "db.host", "mode"}
)

// modelEdit replaces a key and its members. The empty value removes it.
type modelEdit struct{ key, value, zone string }

func (e modelEdit) coversKey(key string) bool {
	return key == e.key || strings.HasPrefix(key, e.key+".")
}

// modelRollout is a rollout that is not reverted. Unless it is complete, only hosts have it.
type modelRollout struct {
	id         string
	edits      []modelEdit
	hosts      []string
	isComplete bool
}

// fileModel predicts each file from the host's own values and the operator's commands. It uses no logic of the live push.
type fileModel struct {
	*fileFleet
	random *rand.Rand
	// own holds the values by host index, and edits those of every rollout by ID.
	own      []map[string]string
	edits    map[string][]modelEdit
	rollouts []modelRollout
}

func (m *fileModel) listEdits(index int) (edits []modelEdit) {
	for _, r := range m.rollouts {
		if r.isComplete || slices.Contains(r.hosts, m.hosts[index].request.GetHost()) {
			edits = append(edits, r.edits...)
		}
	}
	return slices.DeleteFunc(edits, func(edit modelEdit) bool { return edit.zone != "" && edit.zone != fmt.Sprint("zone-", index%2) })
}

func (m *fileModel) predictLeaves(index int) map[string]string {
	leaves := maps.Clone(m.own[index])
	for _, edit := range m.listEdits(index) {
		maps.DeleteFunc(leaves, func(key, _ string) bool {
			return edit.coversKey(key) || edit.value != "" && modelEdit{key: key}.coversKey(edit.key)
		})
		if edit.value != "" {
			leaves[edit.key] = edit.value
		}
	}
	return leaves
}

// checkWrite requires that the stage of one rollout listed the host, and that only keys of that rollout have changed.
// A catch-up may merge further rollouts into that stage, if shared keys connect them all, or if isMergeNeeded.
func (m *fileModel) checkWrite(h *fileHost, id string, previous map[string]string) {
	current, ids := h.readLeaves(), strings.Split(id, "+")
	edits := slices.Clone(m.edits[strings.TrimSuffix(ids[0], "~")])
	for _, other := range ids[1:] {
		added := m.edits[strings.TrimSuffix(other, "~")]
		sharesKey := func(edit modelEdit) bool {
			return slices.ContainsFunc(added, func(next modelEdit) bool { return edit.coversKey(next.key) || next.coversKey(edit.key) })
		}
		if !slices.ContainsFunc(edits, sharesKey) && !m.isMergeNeeded(ids) {
			m.Fatalf("the rollouts %q of one write on %s share no key", id, h.request.GetHost())
		}
		edits = append(edits, added...)
	}
	if strings.Count(id, "~") == len(ids) {
		m.Fatalf("no stage of %q lists %s", id, h.request.GetHost())
	}
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(previous)), maps.Keys(current)) {
		isEdited := func(edit modelEdit) bool { return edit.coversKey(key) || modelEdit{key: key}.coversKey(edit.key) }
		if previous[key] != current[key] && !slices.ContainsFunc(edits, isEdited) {
			m.Fatalf("rollout %q changed %s of %s from %q to %q", id, key, h.request.GetHost(), previous[key], current[key])
		}
	}
}

// isMergeNeeded reports whether each division of ids into earlier and later rollouts would withhold a value that the last
// earlier one was rehearsed with, because a later one has replaced it.
func (m *fileModel) isMergeNeeded(ids []string) bool {
	var numbers []int
	for _, id := range ids {
		numbers = append(numbers, testsupport.RequireValue(strconv.Atoi(strings.Trim(id, "r~"))))
	}
	slices.Sort(numbers)
	for index := 1; index < len(numbers); index++ {
		var earlier, later []modelEdit
		for number := range numbers[index-1] {
			earlier = append(earlier, m.edits[fmt.Sprint("r", number+1)]...)
		}
		for _, number := range numbers[index:] {
			later = append(later, m.edits[fmt.Sprint("r", number)]...)
		}
		if !slices.ContainsFunc(earlier, func(edit modelEdit) bool {
			return slices.ContainsFunc(later, func(next modelEdit) bool { return edit.coversKey(next.key) || next.coversKey(edit.key) })
		}) {
			return false
		}
	}
	return true
}

func (m *fileModel) drawEdit(keys ...string) modelEdit {
	edit := modelEdit{key: keys[m.random.IntN(len(keys))], zone: []string{"", "", "", "zone-0"}[m.random.IntN(4)]}
	if slices.Contains(modelLeafKeys, edit.key) {
		edit.value = []string{"", "1", "2", "3"}[m.random.IntN(4)]
	}
	return edit
}

// pushChange completes a change, or aborts or reverts it after one stage.
func (m *fileModel) pushChange() {
	r := modelRollout{edits: []modelEdit{m.drawEdit("db", "db.pool", "db.pool.max", "db.host"), m.drawEdit("mode")}[:1+m.random.IntN(2)]}
	var settings []rollout.Setting
	for _, edit := range r.edits {
		old := rollout.Value(m.recording.Config.Defaults[edit.key])
		settings = append(settings, rollout.Setting{Key: edit.key, Zone: edit.zone, Value: rollout.Value(edit.value), Old: old})
	}
	r.id = m.startSettings(settings...)
	m.edits[r.id] = r.edits
	m.Logf("start %s: %q", r.id, r.edits)
	r.hosts = m.runStage(r.id, m.hosts[m.random.IntN(len(m.hosts)):])
	roll := m.random.IntN(5)
	r.isComplete = roll > 1
	m.rollouts = append(m.rollouts, r)
	switch roll {
	case 0:
		m.revertChange(len(m.rollouts) - 1)
	case 1:
		m.Logf("abort on %v", r.hosts)
		m.requireError(commitCommand(m.stateMachine, abortRolloutCommand, Intervention{Rollout: r.id}), nil)
	default:
		m.endRollout(r.id)
	}
}

func (m *fileModel) revertChange(index int) {
	id := m.rollouts[index].id
	err := m.startRevert(id)
	m.Logf("revert %s: %v", id, err)
	if !errors.Is(err, ErrGateRefused) {
		m.requireError(err, nil)
		m.rollouts = slices.Delete(m.rollouts, index, index+1)
		m.endRollout(id)
	}
}

// editFile changes a host's own value. It corrects an edit that must be drift.
func (m *fileModel) editFile(index int) {
	h, key := m.hosts[index], modelLeafKeys[m.random.IntN(len(modelLeafKeys))]
	content, value := h.readFile(), fmt.Sprint(10+m.random.IntN(1000))
	m.Logf("edit %s of host %d to %s", key, index, value)
	m.requireError(testsupport.RequireValue(configfile.Read(h.path)).WriteValues(map[string]string{key: value}), nil)
	m.runCatchUps()
	_, isGiven := m.recording.Config.Defaults[key]
	if !isGiven && !slices.ContainsFunc(m.listEdits(index), func(edit modelEdit) bool { return edit.coversKey(key) }) {
		m.own[index][key] = value
		return
	}
	if differences := m.describeDifferences(); h.readLeaves()[key] != value || !strings.HasSuffix(differences, "] []") {
		m.Fatalf("the file is %s, and the differences are %q; expected the edit as drift", h.readFile(), differences)
	}
	m.writeFile(h, content)
}

func (m *fileModel) runOperation() {
	index := m.random.IntN(len(m.hosts))
	h := m.hosts[index]
	hasAbortedValue := slices.ContainsFunc(m.rollouts, func(r modelRollout) bool { return !r.isComplete && slices.Contains(r.hosts, h.request.GetHost()) })
	switch roll := m.random.IntN(14); {
	case roll < 5:
		m.pushChange()
	case roll < 8 && len(m.rollouts) > 0:
		m.revertChange(max(m.random.IntN(len(m.rollouts)), m.random.IntN(len(m.rollouts))))
	case roll < 10 || h.isOffline:
		h.isOffline = !h.isOffline
		m.Logf("host %d is offline: %t", index, h.isOffline)
	case roll < 12:
		m.editFile(index)
	case roll == 12 || hasAbortedValue:
		m.Logf("erase the agent of host %d", index)
		h.eraseAgent()
	default:
		m.Logf("reimage host %d", index)
		h.eraseAgent()
		m.writeFile(h, "{}")
		m.requireError(testsupport.RequireValue(configfile.Read(h.path)).WriteValues(m.own[index]), nil)
	}
}

func (m *fileModel) compareFiles() {
	m.runCatchUps()
	for index, h := range m.hosts {
		if expected := m.predictLeaves(index); !h.isOffline && !maps.Equal(h.readLeaves(), expected) {
			m.Fatalf("host %d has %v after the writes %v; expected %v", index, h.readLeaves(), h.writes, expected)
		}
	}
	if differences := m.describeDifferences(); differences != "" {
		m.Fatalf("the files are as expected, and the differences are %q", differences)
	}
}

func TestHostFilesFollowAnIndependentModel(t *testing.T) {
	for seed := range uint64(*pushModelSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			given := []spec.Settings{nil, {"db.pool.max": "1"}}[seed%2]
			m := &fileModel{fileFleet: newFileFleet(t, given, modelImages...), random: rand.New(rand.NewPCG(seed, 0)), edits: map[string][]modelEdit{}}
			for _, h := range m.hosts {
				m.own = append(m.own, h.readLeaves())
				h.onWrite = func(id string, previous map[string]string) { m.checkWrite(h, id, previous) }
			}
			for range 30 {
				m.runOperation()
				m.compareFiles()
			}
			for _, h := range m.hosts {
				h.isOffline = false
			}
			for index := range slices.Backward(m.rollouts) {
				m.revertChange(index)
				m.compareFiles()
			}
		})
	}
}

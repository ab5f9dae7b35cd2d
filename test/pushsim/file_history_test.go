package pushsim

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

// yamlSection is a part of a file as the agent's encoder writes it, with the keys that a history edits in it.
type yamlSection struct{ text, keys string }

var yamlSections = []yamlSection{
	{"rules:\n  # Probes.\n  health: allow\n  metrics: allow\n  admin: deny # Audited.\n  # Staff only.\n  debug: deny\n  # Keep this last.\n  default: allow\n", "rules.health rules.admin rules.debug rules.default"},
	{"level:\n  org.hibernate: warn\n  org.spring: info\n  root: info\n", "level level.org level.org.hibernate level.org.spring level.root"},
	{"mode: &shared old\nsize: *shared # Follows mode.\n", "mode size"},
	{"base: &base\n  pool: small\n  host: local\nmain:\n  <<: *base\n  user: app\nspare: *base\n", "base.pool main.pool main.user spare.host spare"},
	{"country: NO\nurl: !ENV DB_URL\nports:\n  - 22:22\nhome: ${HOME}\n", "country url ports home"},
	{"db: {}\n", "db db.pool db.pool.max"},
	{"mime:\n  .png: png\n", "mime mime..png mime..webp"},
}

// addHostWithContent turns the checker off, because its documents have no order, spelling or empty sections.
func (f fleet) addHostWithContent(name, content string) *agent {
	f.isUnchecked = true
	a := f.addWebHost(name, "")
	a.path = strings.TrimSuffix(strings.TrimSuffix(a.path, ".json"), ".yaml") + ".yaml"
	a.writeContent(content)
	f.advanceTime(2 * pollInterval)
	f.waitUntilIdle()
	return a
}

func (a *agent) writeContent(content string) {
	testsupport.RequireNoError(a.world.t, os.WriteFile(a.path, []byte(content), 0o600))
	a.document, a.needsRead = nil, true
}

func (a *agent) readContent() string { return string(testsupport.RequireValue(os.ReadFile(a.path))) }

func (a *agent) parseFile() checker.Document {
	return testsupport.RequireValue(checker.ParseDocument(testsupport.RequireValue(os.ReadFile(a.path))))
}

// pushAndCheck requires that a change ends, and that a completed one has changed only its keys.
func (h *specifiedHistory) pushAndCheck(a *agent, values string) {
	id, text, before, edits := h.allocateName("r"), a.readContent(), a.parseFile(), parseDocument(values)
	_ = h.queueRollout(newChange(id, values, atOnce, ""), plan.Request{})
	if !h.runUntilIdle() || len(h.getState().ListRollouts()) > 0 {
		h.recordFailure("the push of %s does not end", values)
	}
	if h.statuses[id] != plan.StatusComplete {
		return
	}
	after := a.parseFile()
	for _, key := range slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(after)), slices.Collect(maps.Keys(edits))) {
		expected, isEdited := edits[key]
		isRelated := slices.ContainsFunc(slices.Collect(maps.Keys(edits)), func(edited string) bool { return revision.Path(edited).Overlaps(revision.Path(key)) })
		// A dotted name stays beside a new value of its prefix.
		isBeside := len(edits) == 1 && edits["level.org"] != "" && strings.HasPrefix(key, "level.org.") && strings.Contains(text, " "+strings.TrimPrefix(key, "level.")+":")
		if isRelated = isRelated && !isBeside; !isRelated {
			expected = before[key]
		}
		if (isEdited || !isRelated) && after[key] != expected {
			h.recordFailure("after the push of %s, %s is %q; expected %q", values, key, after[key], expected)
		}
	}
	if strings.Contains(a.readContent(), `"":`) {
		h.recordFailure("the push of %s has added an empty name", values)
	}
}

// runFileHistory edits one section of a YAML file, and reverts all rollouts in random order.
func runFileHistory(t *testing.T, seed uint64) *specifiedHistory {
	return runSectionHistory(t, seed, yamlSections[seed%uint64(len(yamlSections))])
}

func runSectionHistory(t *testing.T, seed uint64, section yamlSection) *specifiedHistory {
	h := newSpecifiedHistory(t, seed)
	content, keys := "first: 1\n"+section.text+"last: 1\n", strings.Fields(section.keys)
	a := fleet{h.world}.addHostWithContent("h0", content)
	var steps []string
	for index := range 2 + h.random.IntN(3) {
		edit := chooseOne(h.world, keys...) + "="
		if other := chooseOne(h.world, keys...); h.random.IntN(2) == 0 {
			edit += fmt.Sprint("value", index)
		} else if h.random.IntN(3) == 0 && other+"=" != edit {
			edit += fmt.Sprint(" ", other, "=other", index)
			if revision.Path(other).Contains(revision.Path(strings.Split(edit, "=")[0])) {
				edit = strings.Fields(edit)[1]
			}
		}
		steps = append(steps, edit)
		h.pushAndCheck(a, edit)
	}
	// A host that joins skips all versions but the last.
	added := fleet{h.world}.addHostWithContent("new", content)
	if !maps.Equal(added.parseFile(), a.parseFile()) {
		h.recordFailure("a new host has %q; expected the values of %q", added.readContent(), a.readContent())
	}
	for previousCount := -1; previousCount != len(h.listUnrevertedRollouts()) && h.failure == ""; {
		ids := h.listUnrevertedRollouts()
		previousCount = len(ids)
		h.random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		for _, id := range ids {
			if h.revertRollout(id) == nil {
				if steps = append(steps, "revert "+id); !h.runUntilIdle() {
					h.recordFailure("the revert of %s does not end", id)
				}
			}
		}
	}
	if actual := a.readContent(); actual != content || len(h.getState().ListDrift("web")) > 0 {
		h.recordFailure("after all reverts, the drift is %v, and the file is %q", h.getState().ListDrift("web"), actual)
	}
	// The default lacks an empty mapping that only the first host's agent has saved.
	if !maps.Equal(added.parseFile(), a.parseFile()) && added.readContent() != strings.Replace(content, "db: {}\n", "", 1) {
		h.recordFailure("after all reverts, a new host has %q", added.readContent())
	}
	if h.failure != "" {
		h.failure += "; steps: " + strings.Join(steps, ", ")
	}
	return h
}

func TestRevertsInAnyOrderRestoreAYAMLFile(t *testing.T) { runSpecification(t, runFileHistory) }

func TestRevertsOfAParentAndItsMemberKeepAnEmptySection(t *testing.T) {
	for _, content := range []string{"db: {}\nsize: old\n", "db: null\nsize: old\n"} {
		t.Run(strings.Fields(content)[1], func(t *testing.T) {
			f := newFleet(t, "", 0)
			a := f.addHostWithContent("h0", content)
			f.pushValues("A", "db.pool=first", atOnce)
			f.pushValues("B", "db=second", atOnce)
			f.revertRollouts("B", "A")
			testsupport.AssertEqual(t, "file", a.readContent(), content)
		})
	}
}

func TestRevertRestoresAYAMLAlias(t *testing.T) {
	const content = "mode: &shared old\nsize: *shared\n"
	f := newFleet(t, "", 0)
	a := f.addHostWithContent("h0", content)
	f.pushValues("A", "mode=new", atOnce)
	f.revertRollouts("A")
	testsupport.AssertEqual(t, "file", a.readContent(), content)
}

// TestFileHistoriesThatFailedOnce has the seeds of faults that the default seeds miss.
func TestFileHistoriesThatFailedOnce(t *testing.T) {
	for _, seed := range []uint64{204, 260, 283, 316, 330, 477, 596, 701, 709, 918, 956, 988, 1864} {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			testsupport.AssertEqual(t, "failure", runFileHistory(t, seed).failure, "")
		})
	}
}

func TestRevertsInPushOrderKeepTheOrderOfNames(t *testing.T) {
	const content = "rules:\n  health: allow\n  admin: deny\n  # Keep this last.\n  default: allow\n"
	f := newFleet(t, "", 0)
	a := f.addHostWithContent("h0", content)
	f.pushValues("A", "rules.default=", atOnce)
	f.pushValues("B", "rules.admin=", atOnce)
	f.revertRollouts("A", "B")
	testsupport.AssertEqual(t, "file", a.readContent(), content)
}

func TestRevertRestoresNoAliasThatAPersonHasExpanded(t *testing.T) {
	const expanded = "mode: old\nsize: old\n"
	f := newFleet(t, "", 0)
	a := f.addHostWithContent("h0", "mode: &shared old\nsize: *shared\n")
	f.pushValues("A", "mode=new", atOnce)
	f.revertRollouts("A")
	a.writeContent(expanded)
	f.pushValues("B", "mode=new", atOnce)
	f.revertRollouts("B")
	testsupport.AssertEqual(t, "file", a.readContent(), expanded)
}

func TestNameWithALeadingDotStaysOneNameInAManagedMapping(t *testing.T) {
	const content = "mime:\n  .png: png\n"
	f := newFleet(t, "", 0)
	a := f.addHostWithContent("h0", content)
	f.pushValues("A", "mime=", atOnce)
	f.revertRollouts("A")
	f.pushValues("B", "mime..webp=webp", atOnce)
	testsupport.AssertEqual(t, "file", strings.ReplaceAll(a.readContent(), `"`, ""), content+"  .webp: webp\n")
}

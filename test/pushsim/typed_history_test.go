package pushsim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport"
)

// typedSections holds parts of a file whose JSON text does not give their type or order, each with edits that can bring that text back.
var typedSections = []struct{ text, edits string }{
	{"mode: off\n", "mode=on mode=off mode=off mode=auto"},
	{"mode: !ENV off\n", "mode=on mode=off mode=off mode="},
	{"store: !Vault\n  path: db\n", `store=none store={"path":"db"} store={"path":"db"} store=`},
	{"db:\n  ssl: no\n  pool: small\n", `db.ssl=yes db.ssl=no db.pool=large db=none db={"pool":"small","ssl":"no"}`},
	{"app:\n  flags:\n    - on\n    - \"off\"\n", `app=none app={"flags":["on","off"]} app={"flags":["on","off"]} app.flags=none`},
}

var yaml11BooleanPattern = regexp.MustCompile(`^(?:yes|no|on|off)$`)

// describeTypes returns what a reader of YAML 1.1 gets from node, with sorted names. It shares no code with the agent.
func describeTypes(node *yaml.Node) string {
	var parts []string
	for index, child := range node.Content {
		if node.Kind != yaml.MappingNode {
			parts = append(parts, describeTypes(child))
		} else if index%2 == 1 {
			parts = append(parts, node.Content[index-1].Value+": "+describeTypes(child))
		}
	}
	if node.Kind == yaml.MappingNode {
		slices.Sort(parts)
	}
	if node.Style == 0 && yaml11BooleanPattern.MatchString(node.Value) {
		return "!!bool " + node.Value
	}
	return fmt.Sprint(node.Tag, " ", node.Value, parts)
}

func describeContent(t *testing.T, content string) string {
	var root yaml.Node
	testsupport.RequireNoError(t, yaml.Unmarshal([]byte(content), &root))
	return describeTypes(&root)
}

// runTypedHistory pushes and reverts edits of one section, while hosts join, leave and return. After each step, every connected host
// must have the types of the first, which misses nothing. Each revert must give that host its file from before the rollout.
func runTypedHistory(t *testing.T, seed uint64) *specifiedHistory {
	h := newSpecifiedHistory(t, seed)
	f, section := fleet{h.world}, typedSections[seed%uint64(len(typedSections))]
	image := "first: 1\n" + section.text + "last: 1\n"
	first := f.addHostWithContent("h0", image)
	f.addHostWithContent("h1", image)
	images := []string{image}
	var steps, ids, contents []string
	settle := func(step string) {
		steps = append(steps, step)
		if h.advanceTime(2 * pollInterval); !h.runUntilIdle() || len(h.getState().ListDrift("web")) > 0 {
			h.recordFailure("the stages do not end, or the drift is %v", h.getState().ListDrift("web"))
		}
		for _, a := range h.agents {
			if a.isConnected && describeContent(t, a.readContent()) != describeContent(t, first.readContent()) {
				h.recordFailure("%s has %q; expected the types of %q", a.Name, a.readContent(), first.readContent())
			}
		}
	}
	revertLast := func() {
		last := len(ids) - 1
		if err := h.revertRollout(ids[last]); err != nil || !h.runUntilIdle() || first.readContent() != contents[last] {
			h.recordFailure("the revert of %s has the error %v, and leaves %q; expected %q", ids[last], err, first.readContent(), contents[last])
		}
		settle("revert " + ids[last])
		ids, contents = ids[:last], contents[:last]
	}
	toggleConnection := func(a *agent) {
		a.setConnected(!a.isConnected)
		settle(fmt.Sprint("connect ", a.Name, " ", a.isConnected))
	}
	for index := 0; (index < 8 || len(ids) > 0) && h.failure == ""; index++ {
		switch choice := h.random.IntN(8); {
		case choice < 2:
			toggleConnection(chooseOne(h.world, h.agents[1:]...))
		case choice == 2 && len(ids) > 0 && len(h.agents) < 4:
			joined := chooseOne(h.world, images...)
			settle(fmt.Sprintf("join %s %q", f.addHostWithContent(h.allocateName("new"), joined).Name, joined))
		case len(ids) > 0 && (choice == 3 || index >= 8):
			revertLast()
		default:
			id, edit, content := h.allocateName("r"), chooseOne(h.world, strings.Fields(section.edits)...), first.readContent()
			_ = h.queueRollout(newChange(id, edit, atOnce, ""), plan.Request{})
			if settle(id + " " + edit); h.statuses[id] == plan.StatusComplete {
				ids, contents, images = append(ids, id), append(contents, content), append(images, first.readContent())
			}
		}
	}
	for _, a := range h.agents {
		if !a.isConnected && h.failure == "" {
			toggleConnection(a)
		}
	}
	if h.failure != "" {
		h.failure += "; steps: " + strings.Join(steps, ", ")
	}
	return h
}

func TestHostsThatJoinOrMissStepsGetTheTypesOfTheOthers(t *testing.T) {
	runSpecification(t, runTypedHistory)
}

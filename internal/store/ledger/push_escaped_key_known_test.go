package ledger

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

// The server checks for a key's other form before it proposes a start. Two concurrent starts both pass
// that check on the state that precedes their commands, so only the ledger could refuse the second.
func TestConcurrentStartsCannotPushBothFormsOfAnEscapedKey(t *testing.T) {
	m := newStateMachine(t, `{"max_service_percent": 100}`)
	prepareKeyStart := func(id, key string) RolloutStart {
		start := m.prepareStart(id, "[{budget: 25%}]")
		start.Definition.Keys, start.Edits[0].Settings = []string{key}, []rollout.Setting{{Key: key, Value: "2"}}
		m.saveVerdict(&start, testBuiltIn.Rollback, "verdict")
		return start
	}
	keys := []string{spec.EscapeKey("cpu_cost"), "cpu_cost"}
	first, second := prepareKeyStart("first", keys[0]), prepareKeyStart("second", keys[1])
	m.requireError(commitCommand(m, startRolloutCommand, first), nil)
	err := commitCommand(m, startRolloutCommand, second)
	var openKeys []string
	for _, r := range readState(m, (*View).ListOpenRollouts) {
		openKeys = append(openKeys, r.Keys...)
	}
	slices.Sort(openKeys)
	knownbug.Expect(t, "concurrent-starts-push-both-forms-of-key", err == nil && slices.Equal(openKeys, keys),
		"rollouts of .cpu_cost and cpu_cost are open on the same services")
}

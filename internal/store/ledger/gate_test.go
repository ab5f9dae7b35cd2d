package ledger

import (
	"fmt"
	"strings"
	"testing"
)

func TestRefusalAbbreviatesScenariosOnlyFromVersion4(t *testing.T) {
	var builtIn BuiltInScenarios
	for index := range 49 {
		builtIn.Required = append(builtIn.Required, ScenarioReference{Name: fmt.Sprint("s", index), Digest: fmt.Sprint(index)})
	}
	m := newEmptyStateMachine(t)
	assertRefusal := func(expected string) {
		t.Helper()
		err := readState(m, func(view *View) error { return view.CheckRequiredVerdicts("change", "snapshot", builtIn) })
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error = %v; expected it to contain %q", err, expected)
		}
	}
	m.requireError(commitCommand(m, upgradeCommand, upgradeInput{}), nil)
	m.requireError(commitCommand(m, upgradeToVersion3Command, version3Input{}), nil)
	assertRefusal("s46, s47, s48; ")
	m.requireError(commitCommand(m, upgradeToVersion4Command, struct{}{}), nil)
	assertRefusal(": s0, s1, s2, s3 and 45 more; ")
}

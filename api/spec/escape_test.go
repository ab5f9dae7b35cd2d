package spec

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestServiceHasEitherABuiltInKeyOrItsEscapedForm(t *testing.T) {
	fleet := testsupport.RequireValue(ParseFleetConfig("", []byte("{keys: {.request_timeout: {}}, services: {stated: {.request_timeout: 30}}}")))
	validator := NewChangeValidator(&fleet, []string{"stated", "own", "modelled", "plain"})
	validator.ListPushedEdits = func(service, _ string) []Edit {
		return map[string][]Edit{"own": {{Set: Settings{".request_timeout": "30"}}}, "modelled": {{Set: Settings{"request_timeout": "2s"}}}}[service]
	}
	for text, expected := range map[string]string{
		"{services: [stated, own, plain], set: {.request_timeout: 45}}":         "<nil>",
		"{services: [stated, own], set: {.request_timeout: 45s}}":               "<nil>",
		"{services: [modelled, plain], set: {request_timeout: 3s}}":             "<nil>",
		"{services: all, set: {request_timeout: 3s}}":                           "edit only .request_timeout",
		"{services: [own], unset: [request_timeout]}":                           "edit only .request_timeout",
		"{services: [plain], set: {request_timeout: 3s, .request_timeout: 45}}": "edit only .request_timeout",
		"{services: [modelled], unset: [.request_timeout]}":                     "revert its rollout",
		"{services: [plain], set: {.request_timeout: 90s}}":                     "would get a value of the built-in key",
		"{services: [plain], set: {.startup_time: 240}}":                        `did you mean the duration "startup_time"`,
	} {
		change := testsupport.RequireValue(ParseChange("", []byte(text)))
		if actual := fmt.Sprint(cmp.Or(validator.ValidateChange(&change), validator.CheckEscapedKeys(&change))); !strings.Contains(actual, expected) {
			t.Errorf("the error for %s is %s; expected %s", text, actual, expected)
		}
	}
}

func TestSectionIsNoSwitch(t *testing.T) {
	for _, test := range []struct {
		fleet, set     string
		expectsRefusal bool
	}{
		{"{}", "autoscaler: false", true},
		{"{}", "Repair: 'off'", true},
		{"{}", "platform: true", false},
		{"{keys: {repair: {}}}", "repair: false", false},
	} {
		fleet := testsupport.RequireValue(ParseFleetConfig("", []byte(test.fleet)))
		change := testsupport.RequireValue(ParseChange("", []byte("{services: [cart], set: {"+test.set+"}}")))
		if err := fleet.CheckNewChange(&change); (err != nil) != test.expectsRefusal {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}

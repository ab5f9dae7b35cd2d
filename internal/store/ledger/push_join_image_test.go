package ledger

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestNewHostGetsTheCommittedConfigIfItsImageHasValuesOfAnUnfinishedRollout(t *testing.T) {
	const base, committed = `{"a":0,"b":0,"c":0}`, `{"a":1,"b":1,"c":0}`
	for _, image := range []string{base, `{"a":0,"b":2,"c":2}`} {
		for _, phase := range []string{"running", "halted", "reverting"} {
			t.Run(fmt.Sprint(image, phase), func(t *testing.T) {
				f := newFileFleet(t, nil, base, base)
				f.pushKeys("1", "a", "b")
				id := f.startSettings(rollout.Setting{Key: "a", Value: "0"}, rollout.Setting{Key: "b", Value: "2"}, rollout.Setting{Key: "c", Value: "2"})
				f.runStage(id, f.hosts[:1])
				switch phase {
				case "halted":
					f.haltRollout(id)
				case "reverting":
					f.requireError(f.startRevert(id), nil)
				}
				h := f.addHost("api-new", image)
				f.assertState(h, committed, "")
				if phase == "halted" {
					f.resumeRollout(id)
				}
				f.revertRollouts(id, "r1")
				f.assertState(h, base, "")
			})
		}
	}
}

func TestJoinKeepsAllValuesOfAnUnfinishedRolloutIfAnOldOneIsUnknown(t *testing.T) {
	const base, image = `{"database":1,"password":1}`, `{"database":2,"password":2}`
	for stagedCount, expected := range map[int]string{1: image, 2: base} {
		f := newFileFleet(t, nil, base, base, base)
		id := f.startSettings(rollout.Setting{Key: "database", Value: "2"}, rollout.Setting{Key: "password", Value: "2", IsSecret: true})
		f.runStage(id, f.hosts[:stagedCount])
		f.recording.AddMember(rollout.Member{Name: "api-new", Service: "api"})
		h := f.addHost("api-new", image)
		f.pollHosts()
		testsupport.AssertEqual(t, "file", h.readFile(), expected)
		f.endRollout(id)
		f.assertState(h, image, "")
	}
}

func TestJoinKeepsAnImageWithAllValuesOfAnUnfinishedRolloutThatUnsetsAKey(t *testing.T) {
	const base = `{"database":1}`
	for image, expected := range map[string]string{`{"url":2}`: `{"url":2}`, `{"database":1,"url":2}`: base, "{}": "{}"} {
		f := newFileFleet(t, nil, base, base, base)
		id := f.startSettings(rollout.Setting{Key: "database"}, rollout.Setting{Key: "url", Value: "2"})
		f.runStage(id, f.hosts[:2])
		h := f.addHost("api-new", image)
		f.pollHosts()
		testsupport.AssertEqual(t, "file", h.readFile(), expected)
		f.endRollout(id)
		f.assertState(h, `{"url":2}`, "")
	}
}

func TestRevertRestoresAKeyThatAnImageLacksBecauseOfAnUnfinishedRollout(t *testing.T) {
	for _, test := range []struct{ otherContent, image, expectedFile, expectedDifferences string }{
		{`{"database":1}`, `{"url":2}`, `{"database":1}`, ""},
		{`{"database":3}`, `{"url":2}`, `{"url":2}`, "api-new [database url] []"},
		{`{"database":1}`, "{}", "{}", ""},
	} {
		f := newFileFleet(t, nil, `{"database":1}`, test.otherContent)
		id := f.startSettings(rollout.Setting{Key: "database"}, rollout.Setting{Key: "url", Value: "2"})
		f.runStage(id, f.hosts)
		h := f.addHost("api-new", test.image)
		f.pollHosts()
		testsupport.AssertEqual(t, "file before the revert", h.readFile(), test.image)
		f.revertRollouts(id)
		f.assertState(h, test.expectedFile, test.expectedDifferences)
	}
}

func TestExportDoesNotHideTheOldValueOfANewHostsImage(t *testing.T) {
	for key, old := range map[string]rollout.Value{"database": "", "max_retries": "2"} {
		base := fmt.Sprintf("{%q:3}", key)
		f := newFileFleet(t, nil, base, base)
		id := f.endRollout(f.startSettings(rollout.Setting{Key: key, Value: "1", Old: old}))
		f.recording.Config.Defaults = spec.Settings{key: "1"}
		h := f.addHost("api-new", fmt.Sprintf("{%q:1}", key))
		f.pollHosts()
		f.revertRollouts(id)
		f.runCatchUps()
		testsupport.AssertEqual(t, "file", h.readFile(), base)
	}
}

func TestNewHostGetsTheStatedOldValueAfterAnExportIfNoOtherHostShowsOne(t *testing.T) {
	f := newFileFleet(t, spec.Settings{"max_retries": "3"}, `{"max_retries":3}`)
	id := f.endRollout(f.startSettings(rollout.Setting{Key: "max_retries", Value: "1", Old: "3"}))
	f.recording.Config.Defaults["max_retries"], f.hosts[0].request.Service = "1", "web"
	h := f.addHost("api-new", `{"max_retries":1}`)
	f.pollHosts()
	f.revertRollouts(id)
	f.runCatchUps()
	testsupport.AssertEqual(t, "file", h.readFile(), `{"max_retries":3}`)
}

package agent

import (
	"os"
	"slices"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

// writeAfterStart opens an agent, calls beforeWrite, writes values as an apply does, and reads the file again.
func writeAfterStart(t *testing.T, config Config, values map[string]string, beforeWrite func()) error {
	a := testsupport.RequireValue(Open(config))
	defer func() { testsupport.RequireNoError(t, a.Close()) }()
	h, keys := a.hosts[0], []string{"db.mode"}
	generation, _ := h.machine.GetGeneration()
	held, err := h.target.readValues(keys)
	h.machine.ObserveValues(generation, keys, held, err)
	beforeWrite()
	h.machine.CommitApply(&twinv1.Permit{Values: values}, true)
	if err := h.target.writeValues(values); err != nil {
		return err
	}
	h.machine.FinishApply(true)
	testsupport.RequireValue(h.target.readValues(keys))
	testsupport.RequireValue(a.stepHosts())
	return nil
}

func TestRemovedFileWithOwnValuesStaysUnreadable(t *testing.T) {
	for _, content := range []string{`{"port": 80}`, `{"db": {"mode": 0}}`, `{"db": {"port": 80}}`} {
		for _, isAgentRunning := range []bool{false, true} {
			config, values := newConfig(t), map[string]string{"db.mode": "1"}
			removeFile := func() { testsupport.RequireNoError(t, os.Remove(config.File.ConfigPath)) }
			testsupport.RequireNoError(t, os.WriteFile(config.File.ConfigPath, []byte(content), 0o600))
			testsupport.RequireNoError(t, writeAfterStart(t, config, values, func() {}))
			if isAgentRunning {
				testsupport.RequireError(t, writeAfterStart(t, config, values, removeFile), os.ErrNotExist)
			} else {
				removeFile()
			}
			for range 2 {
				testsupport.RequireError(t, writeAfterStart(t, config, values, func() {}), os.ErrNotExist)
			}
			testsupport.RequireNoError(t, os.WriteFile(config.File.ConfigPath, nil, 0o600))
			testsupport.RequireNoError(t, writeAfterStart(t, config, values, func() {}))
		}
	}
}

func TestFileWithOnlyPushedKeysIsCreatedAgainAfterARestart(t *testing.T) {
	config := newConfig(t)
	for range 3 {
		testsupport.RequireNoError(t, writeAfterStart(t, config, map[string]string{"db.mode": "1", "cache": `{"size":2}`}, func() {}))
		testsupport.RequireNoError(t, os.Remove(config.File.ConfigPath))
	}
}

func TestFileAtAnotherPathIsCreated(t *testing.T) {
	config := newConfig(t)
	testsupport.RequireNoError(t, os.WriteFile(config.File.ConfigPath, []byte(`{"db": {"mode": 0}}`), 0o600))
	for range 2 {
		testsupport.RequireNoError(t, writeAfterStart(t, config, map[string]string{"db.mode": "1"}, func() {}))
		config.File.ConfigPath += ".json"
	}
}

func TestRemovalIsDetectedWithTheStateOfAnOlderRelease(t *testing.T) {
	config := newConfig(t)
	a := testsupport.RequireValue(Open(config))
	a.hosts[0].machine.ObserveValues(0, []string{"db.mode"}, map[string]string{"db.mode": "0"}, nil)
	a.hosts[0].nextReadAt = 1 << 62
	a.hosts[0].machine.PollRequest(0)
	testsupport.RequireValue(a.stepHosts())
	testsupport.RequireNoError(t, a.Close())
	testsupport.RequireError(t, writeAfterStart(t, config, map[string]string{"db.mode": "1"}, func() {}), os.ErrNotExist)
}

func TestMappingOfAddedKeysIsAnAddedKey(t *testing.T) {
	written := new("false")
	state := &twinv1.HostState{Values: map[string]*twinv1.HeldValue{
		"cache.disk.size": {Written: written}, "cache.disk": {Written: written, Original: `{"size":1}`}, "cache": {Written: written, Original: `{"disk":false}`},
		"db.mode": {Written: written}, "db": {Written: written, Original: `{"mode":1,"port":80}`}, "unwritten": {},
	}}
	testsupport.AssertEqual(t, "added keys", slices.Sorted(slices.Values(listAddedKeys(state))), []string{"cache", "cache.disk", "cache.disk.size", "db.mode"})
}

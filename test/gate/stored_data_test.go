package gate

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
)

// storedData is recorded.json of an archive from testdata/record.py.
type storedData struct {
	Token, Service string
	Hosts          []string
	// Answers is keyed by the path of a GET request.
	Answers map[string]map[string]any
}

// openStoredData replaces the server's data with the data directory or the backup that a release has written.
func (c *testCluster) openStoredData(commit string, isBackup bool) (stored storedData) {
	server := c.ListProcesses(pki.RoleServer)[0]
	server.Kill()
	testsupport.RequireNoError(c, os.RemoveAll(server.DataDirectory))
	archive := testsupport.RequireValue(zip.OpenReader("testdata/stored-" + commit + ".zip"))
	defer archive.Close()
	testsupport.RequireNoError(c, os.CopyFS(string(c.Directory), archive))
	testsupport.RequireNoError(c, json.Unmarshal(testsupport.RequireValue(fs.ReadFile(archive, "recorded.json")), &stored))
	config := testsupport.RequireValue(client.LoadConfig(c.ClientConfigPath))
	config.Token = stored.Token
	testsupport.RequireNoError(c, config.Save(c.ClientConfigPath))
	c.Client = c.Client.WithToken(stored.Token)
	if isBackup {
		c.runCommand("backup", "verify", c.Directory.Join("backup.zip"))
		c.restoreBackup(c.Directory.Join("backup.zip"))
	} else {
		testsupport.RequireNoError(c, server.Start())
	}
	return stored
}

// findMissingValue returns the path of a value in expected that actual lacks. actual may have more members and elements.
func findMissingValue(expected, actual any) string {
	switch expected := expected.(type) {
	case map[string]any:
		members, _ := actual.(map[string]any)
		for name, member := range expected {
			if missing := findMissingValue(member, members[name]); missing != "" {
				return "." + name + missing
			}
		}
	case []any:
		elements, _ := actual.([]any)
		for index, element := range expected {
			missing := " is absent"
			for _, candidate := range elements {
				if difference := findMissingValue(element, candidate); difference == "" || len(elements) == 1 {
					missing = difference
				}
			}
			if missing != "" {
				return fmt.Sprintf("[%d]%s", index, missing)
			}
		}
	default:
		if expected != actual {
			return fmt.Sprintf(" is %v, not %v", actual, expected)
		}
	}
	return ""
}

func TestStoredDataOfEachReleaseOpensWhole(t *testing.T) {
	for _, commit := range []string{"57d3dfd", "bc927a7", "a6dcb8e", "5bbaea3b", "60fe4f96"} {
		for _, isBackup := range []bool{false, true} {
			t.Run(fmt.Sprint(commit, "/backup=", isBackup), func(t *testing.T) {
				if _, err := os.Stat("/usr/bin/python3"); err != nil && commit != "57d3dfd" && commit != "bc927a7" {
					t.Skip("the stored pusher needs Python:", err)
				}
				c := startCluster(t, localcluster.Options{})
				stored := c.openStoredData(commit, isBackup)
				for path, expected := range stored.Answers {
					// The first is computed from connected agents. A restore renews the IDs of halts.
					delete(expected, "unchecked_host_count")
					if halts, _ := expected["halts"].([]any); isBackup && len(halts) > 0 {
						delete(halts[0].(map[string]any), "id")
					}
					if isBackup { // It covers the halts.
						delete(expected, "state")
					}
					// This release also shows the hosts' own old value, where 0.5.0 has shown none.
					edits, _ := expected["edits"].([]any)
					for _, edit := range edits {
						if edit := edit.(map[string]any); commit == "60fe4f96" && edit["old"] == nil {
							delete(edit, "old")
						}
					}
					actual := testsupport.RequireValue(client.Call[map[string]any](t.Context(), c.Client, http.MethodGet, path, nil))
					// The server soon measures an unfinished rollout's health again, and then finds no agent.
					withoutAgents := []any{map[string]any{"check": "hosts_without_evidence", "measured": 1.0}}
					if expected["status"] == string(api.RolloutHalted) && findMissingValue(withoutAgents, actual["health"]) == "" {
						delete(expected, "health")
					}
					if missing := findMissingValue(expected, actual); missing != "" {
						t.Errorf("GET %s: %s", path, missing)
					}
				}
				testsupport.AssertEqual(t, "status of a new rehearsal", c.rehearseChange("services: all, set: {banner_text: new}").Status, api.StatusPass)
				if len(stored.Hosts) > 0 {
					c.continueStoredRollouts(stored)
				}
			})
		}
	}
}

func (c *testCluster) continueStoredRollouts(stored storedData) {
	ids := map[string]string{}
	for _, listed := range testsupport.RequireValue(c.Client.ListRollouts(c.Context())).Rollouts {
		ids[listed.ChangeName] = listed.ID
	}
	c.applyPolicy(", max_snapshot_age: 1000000h")
	for _, host := range stored.Hosts {
		c.startAgent(host, stored.Service)
	}
	c.waitForAgents()
	c.runCommand("rollout", "resume", "--all")
	c.runCommand("rollout", "resume", ids["halted"])
	c.waitForStatus(ids["halted"], api.RolloutComplete)
	c.waitForValue("mode", `"halted"`, stored.Hosts...)
	c.waitForValue("db_password", `"fixture-secret"`, stored.Hosts...)
	c.waitForValue("label", `"adopted"`, stored.Hosts[len(stored.Hosts)-1])
	testsupport.AssertEqual(c, "drift count", c.getStatus().DriftCount, 0)
	c.revertRollout(ids["halted"])
	c.revertRollout(ids["aborted"])
	c.waitForValue("mode", `"own"`, stored.Hosts...)
	c.waitForValue("color", "", stored.Hosts...)
	c.waitForValue("pool", `{"size":5,"idle":2}`, stored.Hosts...)
}

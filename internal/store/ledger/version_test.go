package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger/replication"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
)

var replicaAddresses = []string{"replica-0", "replica-1", "replica-2"}

// mixedCluster is three replicas whose state starts at version1. It implements http.RoundTripper for them.
type mixedCluster struct {
	*testing.T
	ctx         context.Context
	directories [3]string
	replicas    [3]atomic.Pointer[Ledger]
}

func newMixedCluster(t *testing.T, initialize func(index int, tx *transaction)) *mixedCluster {
	ctx, cancel := context.WithTimeout(t.Context(), testsupport.Timeout)
	t.Cleanup(cancel)
	c := &mixedCluster{T: t, ctx: ctx}
	for index := range c.directories {
		c.directories[index] = t.TempDir()
		err := storage.Create(getStorageOptions(c.directories[index]), storage.ClusterID{1}, func(batch *storage.Batch) error {
			initialize(index, newTransaction(batch, time.Time{}))
			return nil
		})
		testsupport.RequireNoError(t, err)
	}
	return c
}

func (c *mixedCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	replica := c.replicas[slices.Index(replicaAddresses, request.URL.Host)].Load()
	if replica == nil || replica.Err() != nil {
		return nil, syscall.ECONNREFUSED
	}
	recorder := httptest.NewRecorder()
	replica.PeerHandler().ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func (c *mixedCluster) addReplica(index int, replica *Ledger) *Ledger {
	c.replicas[index].Store(replica)
	c.Cleanup(func() { _ = replica.Close() })
	return replica
}

func (c *mixedCluster) startCurrentRelease(index int) *Ledger {
	return c.addReplica(index, testsupport.RequireValue(Open(Config{
		DataDirectory: c.directories[index], Address: replicaAddresses[index], Peers: replicaAddresses,
		Client: &http.Client{Transport: c}, Logger: slog.New(slog.DiscardHandler),
	})))
}

// startOlderRelease starts a replica that stops at an entry after version. A release of version1 reports no version.
func (c *mixedCluster) startOlderRelease(index, version int) *Ledger {
	reportedVersion := version
	if version == version1 {
		reportedVersion = 0
	}
	return c.addReplica(index, &Ledger{node: testsupport.RequireValue(replication.Start(replication.Config{
		Storage: getStorageOptions(c.directories[index]), Index: index, Peers: replicaAddresses,
		Client: &http.Client{Transport: c}, Logger: slog.New(slog.DiscardHandler), SupportedVersion: reportedVersion,
		Apply: func(batch *storage.Batch, entry []byte) ([]byte, error) {
			var decoded logEntry
			if json.Unmarshal(entry, &decoded) != nil || decoded.Version > version {
				return nil, errors.New("unsupported version")
			}
			return applyEntry(batch, entry)
		},
	}))})
}

func (c *mixedCluster) readView(replica *Ledger, read func(*View)) {
	testsupport.RequireNoError(c, replica.Read(c.ctx, func(view *View) error {
		read(view)
		return nil
	}))
}

func (c *mixedCluster) readVersion(replica *Ledger) (version int) {
	c.readView(replica, func(view *View) { version = view.getVersion() })
	return version
}

func TestNewCommandsWaitUntilEveryReplicaSupportsThem(t *testing.T) {
	c := newMixedCluster(t, func(_ int, tx *transaction) {
		testsupport.RequireValue(applySetPolicy(tx, setPolicyInput{Policy: Policy{Document: json.RawMessage(`{"max_stage_hosts":7}`)}}))
		testsupport.RequireValue(applyAddSnapshot(tx, addSnapshotInput{Snapshot: Snapshot{ID: "recording"}}))
	})
	first, second, older := c.startCurrentRelease(0), c.startCurrentRelease(1), c.startOlderRelease(2, version1)
	_, err := first.SetPolicy(c.ctx, "", json.RawMessage("{}"), "operator", nil)
	testsupport.RequireError(t, err, ErrUpgradePending)
	token := createTokenInput{ID: "token", Name: "alice", Role: RoleOperator, Hash: hashSecret("secret")}
	testsupport.RequireValue(createTokenCommand.execute(c.ctx, first, "", token))
	testsupport.AssertEqual(t, "version with an older replica", c.readVersion(older), version1)

	testsupport.RequireNoError(t, older.Close())
	_, err = second.SetPolicy(c.ctx, "", json.RawMessage("{}"), "operator", nil)
	testsupport.RequireError(t, err, ErrUpgradePending)

	third := c.startCurrentRelease(2)
	testsupport.WaitUntil(t, "the state is upgraded", func() bool { return c.readVersion(third) == supportedVersion })
	c.readView(first, func(view *View) {
		latest, _ := view.GetLatestRecording()
		testsupport.AssertEqual(t, "latest recording", latest.ID, "recording")
		testsupport.AssertEqual(t, "max_stage_hosts", view.getPolicyRules().MaxStageHosts, 7)
	})
	testsupport.RequireValue(second.SetPolicy(c.ctx, "", json.RawMessage("{}"), "operator", nil))

	// After a downgrade, the replica stops even at a command that it knows.
	testsupport.AssertEqual(t, "version", c.readVersion(third), supportedVersion)
	testsupport.RequireNoError(t, third.Close())
	older = c.startOlderRelease(2, version1)
	testsupport.RequireValue(createTokenCommand.execute(c.ctx, first, "", token))
	testsupport.WaitUntil(t, "the older replica stops", func() bool { return older.Err() != nil })
}

func TestCommandsOfAReleasedVersionWorkUntilTheLastReplicaIsUpgraded(t *testing.T) {
	for _, version := range []int{version3, version4} {
		t.Run(strconv.Itoa(version), func(t *testing.T) {
			c := newMixedCluster(t, func(_ int, tx *transaction) {
				testsupport.RequireValue(applyUpgrade(tx, upgradeInput{}))
				testsupport.RequireValue(applyUpgradeToVersion3(tx, version3Input{}))
				if version == version4 {
					testsupport.RequireValue(applyUpgradeToVersion4(tx, struct{}{}))
				}
			})
			first, _, older := c.startCurrentRelease(0), c.startCurrentRelease(1), c.startOlderRelease(2, version)
			testsupport.RequireError(t, first.upgradeState(c.ctx, version+1), ErrUpgradePending)
			testsupport.RequireValue(first.SetPolicy(c.ctx, "", json.RawMessage("{}"), "operator", nil))
			testsupport.AssertEqual(t, "version with an older replica", c.readVersion(older), version)

			testsupport.RequireNoError(t, older.Close())
			third := c.startCurrentRelease(2)
			testsupport.WaitUntil(t, "the state is upgraded", func() bool { return c.readVersion(third) == supportedVersion })
		})
	}
}

func TestReplicaThatDiffersFromTheMajorityStops(t *testing.T) {
	c := newMixedCluster(t, func(index int, tx *transaction) {
		if index != 2 {
			tx.putRecord(TableSnapshots, "recording", Snapshot{ID: "recording"})
		}
	})
	first, second, diverged := c.startCurrentRelease(0), c.startCurrentRelease(1), c.startCurrentRelease(2)
	testsupport.WaitUntil(t, "the diverged replica stops", func() bool { return diverged.Err() != nil })
	testsupport.RequireError(t, diverged.Err(), replication.ErrDiverged)
	testsupport.RequireValue(first.SetPolicy(c.ctx, "", json.RawMessage("{}"), "operator", nil))
	testsupport.RequireNoError(t, second.Err())
}

func TestEntryOfANewerReleaseStopsTheReplica(t *testing.T) {
	for _, entry := range []string{
		fmt.Sprintf(`{"version":%d,"kind":"delete_snapshot","input":"recording"}`, supportedVersion+1),
		`{"version":2,"kind":"new_command","input":{}}`,
		`{"version":2,"kind":"add_snapshot","input":{"snapshot":{"id":"a","new_field":1}}}`,
		`{"version":2,"kind":"delete_snapshot","input":["recording"]}`,
	} {
		if outcome, err := newStateMachine(t, "{}").applyEncodedEntry([]byte(entry)); err == nil {
			t.Errorf("entry %s has the outcome %s; expected an error", entry, outcome)
		}
	}
}

func TestPolicyRulesDoNotDependOnTheDocument(t *testing.T) {
	m := newStateMachine(t, "{}")
	rules := PolicyRules{MaxStageHosts: 3, Scenarios: []ScenarioReference{{Name: "new", Digest: "digest"}}}
	document := json.RawMessage(`{"scenarios":[{"name":"new","faults":[{"kind":"of_a_newer_release"}]}]}`)
	m.requireError(commitCommand(m, setPolicyCommand, setPolicyInput{Policy: Policy{Document: document}, Rules: &rules}), nil)
	testsupport.AssertEqual(t, "rules", readState(m, (*View).getPolicyRules), rules)
}

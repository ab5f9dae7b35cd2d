package document

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestScanOfHostsContinuesAcrossReadsUntilTheStatusChanges(t *testing.T) {
	reader := &Reader{Mirror: records.NewMirror(0), Recording: &rollout.Recording{}, Agents: rollout.NewAgents(0)}
	var edits []records.ServiceEdits
	for _, service := range []string{"api", "db", "web"} {
		reader.Recording.AddMember(rollout.Member{Name: service + "-1", Service: service})
		edits = append(edits, records.ServiceEdits{Service: service, Edits: []records.Edit{{Key: "size"}}})
	}
	var scan HostScan
	forward := &plan.Rollout{Status: plan.StatusForward}
	testsupport.AssertEqual(t, "complete after two hosts", reader.ScanHosts(&scan, forward, edits, 2), false)
	interrupted := scan
	testsupport.AssertEqual(t, "complete after all hosts", reader.ScanHosts(&scan, forward, edits, 2), true)
	testsupport.AssertEqual(t, "disconnected hosts", scan.progress.HostProblemCount, 3)
	testsupport.AssertEqual(t, "complete after an abort", reader.ScanHosts(&interrupted, &plan.Rollout{Status: plan.StatusAborted}, edits, 3), true)
	testsupport.AssertEqual(t, "problems of the aborted rollout", interrupted.progress.HostProblemCount, 0)
}

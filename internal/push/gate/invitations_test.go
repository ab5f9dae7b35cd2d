package gate

import (
	"fmt"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestReportsAreInvitedWithinAWindowThatSilentHostsCannotFill(t *testing.T) {
	const timeout = 4 * time.Second
	hosts := make([]string, 3*maxInvitedReportCount)
	for index := range hosts {
		hosts[index] = fmt.Sprint("host-", index)
	}
	var window reportWindow
	testsupport.AssertEqual(t, "few hosts", window.selectHosts(hosts[:2], 0, timeout), hosts[:2])
	testsupport.AssertEqual(t, "first invitations", window.selectHosts(hosts, 0, timeout), hosts[:maxInvitedReportCount])
	testsupport.AssertEqual(t, "invitations without a report", len(window.selectHosts(hosts, time.Second, timeout)), 0)
	remaining, uninvited := hosts[10:], hosts[maxInvitedReportCount:]
	testsupport.AssertEqual(t, "after 10 reports", window.selectHosts(remaining, time.Second, timeout), uninvited[:10])
	// No further host reports.
	testsupport.AssertEqual(t, "after a timeout", window.selectHosts(remaining, 2*timeout, timeout), uninvited[10:10+maxInvitedReportCount])
	last := window.selectHosts(remaining, 3*timeout, timeout)
	testsupport.AssertEqual(t, "last first invitations", last[:maxInvitedReportCount-10], uninvited[10+maxInvitedReportCount:])
	testsupport.AssertEqual(t, "first repetitions", last[maxInvitedReportCount-10:], remaining[:10])
	window.selectHosts(remaining, 4*timeout, timeout)
	testsupport.AssertEqual(t, "start of the wait for reports", window.deferredAt, 2*timeout)
	window.selectHosts(nil, 5*timeout, timeout)
	testsupport.AssertEqual(t, "few hosts again", window.selectHosts(hosts[:2], 5*timeout, timeout), hosts[:2])
	testsupport.AssertEqual(t, "their repetition", window.selectHosts(hosts[:2], 5*timeout+time.Second, timeout), hosts[:2])
}

func TestSmallStartIsInvitedFirstAndKeepsItsTimeoutBesideALargeOne(t *testing.T) {
	state, g := plan.NewState(), New(Config{ID: "leader", Timeouts: NewDefaultTimeouts()})
	addHost := func(name, service string) {
		state.SetHost(name, &plan.Host{Identity: plan.Identity{Name: name, Service: service, Trust: plan.TrustVerified}, Incarnation: 1})
		state.SetPresence(name, service, plan.PresenceHealthy)
	}
	for index := range 5 * maxInvitedReportCount {
		addHost(fmt.Sprintf("api-%05d", index), "api")
	}
	addHost("web-1", "web")
	for id, services := range map[string][]string{"large": {"api", "web"}, "small": {"web"}} {
		var targets []plan.Target
		for _, service := range services {
			targets = append(targets, plan.Target{Service: service, Edits: []plan.Edit{{Path: revision.Path(id), Value: "1"}}, Paths: revision.Paths{revision.Path(id)}})
		}
		state.SetRollout(id, &plan.Rollout{Request: plan.Request{ID: id, Plan: make([]spec.Stage, 1)}, Status: plan.StatusQueued}, targets)
	}
	state.SetProgress(plan.Progress{Number: 1, Leader: "leader"})
	var invited, rehearsed []string
	// No host reports.
	for now := time.Duration(0); now <= g.config.Timeouts.Report+time.Second; now += time.Second {
		output := g.Step(state, now, time.Time{})
		g.FinishProposal(OutcomeRefused)
		for _, invitation := range output.Invitations {
			invited = append(invited, invitation.Hosts...)
		}
		for _, rehearsal := range output.Rehearsals {
			rehearsed = append(rehearsed, rehearsal.Step.Rollout)
		}
	}
	testsupport.AssertEqual(t, "first invited host", invited[0], "web-1")
	testsupport.AssertEqual(t, "rehearsed starts", rehearsed, []string{"small"})
}

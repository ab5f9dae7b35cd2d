package gate

import (
	"fmt"
	"testing"
	"time"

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
